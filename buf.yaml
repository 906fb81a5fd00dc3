version: v2
modules:
  - path: .
    excludes: [tools]
  - path: tools/proto
    lint:
      ignore: [tools/proto]
    breaking:
      ignore: [tools/proto]
lint:
  use: [STANDARD]
  except:
    # Each .proto file lies in the Go package that is generated from it.
    - PACKAGE_DIRECTORY_MATCH
  # The public API follows every other rule. These protocols between Ferry's own nodes
  # share some messages between calls, and a service's name is part of its URLs, so
  # renaming one would cut upgraded nodes off from the rest.
  ignore_only:
    RPC_REQUEST_RESPONSE_UNIQUE: [internal/ledger]
    RPC_RESPONSE_STANDARD_NAME: [internal/agent, internal/ledger, internal/pki]
    SERVICE_SUFFIX: [internal/ledger, internal/pki]
breaking:
  use: [FILE, FIELD_NO_DELETE_UNLESS_NUMBER_RESERVED]
  # Nobody else compiles against the protocols between Ferry's own nodes.
  ignore_only:
    FIELD_NO_DELETE: [internal]
