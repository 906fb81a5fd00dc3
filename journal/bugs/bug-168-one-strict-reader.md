# Bug 168: input is dropped or misread in silence

Fixed. Package `system/strict` reads every YAML file and finishes the reading of every command line.

## The problem

An independent review typed files and commands as an operator would. A second `--disk` replaced the first. All after a `---` was ignored, so a
scenario passed without its drain. `rack: null` named a rack "null", `guest-dirs: []` kept the default directory, `rack: [r0, r1]` meant r1, and `010` was 8.

Ferry had six readers: for scenarios, daemons, operators and peers' keys, and two in `ferry join`. Each took the YAML library's defaults in its own way.

## The options

| Option | Why not, or why |
| --- | --- |
| The library's decoding into structs, with known fields | Only considered. It loses lines, reads `010` as octal, and gives messages about Go's types. |
| Wrapping each flag's value | Only considered. pflag's help finds zero defaults by the value's Go type, so help would change. |
| The scenarios' readers for all files, and a second pass over the command line | Chosen. Those readers already named lines, and the second pass already existed for empty flags. |

## Choices where the input is ambiguous

- **`null` leaves a key at its default.** Refusing it would also be safe, but programs that write YAML use it for "not set", and scenarios already took it so.
  A daemon's key with nothing after it is still an empty value, since the reference tells operators to turn libvirt off that way.
- **`010` is ten.** Nobody counts VMs in octal. `0x10` is still sixteen.
- **The same value twice is accepted.** Scripts add `--json` to commands that have it, and nothing is lost.
- **A `---` before the content or after it is accepted.** Only a second document with content is refused.

A wrong first guess: the second pass used a fresh set of flags, which would have read the `-c` of `ferry lab exec ping -c 1` as Ferry's own. It now uses the command's set.
