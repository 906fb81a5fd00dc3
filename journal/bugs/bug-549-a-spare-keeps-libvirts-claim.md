# Bug 549: a domain that lands on its spare cannot boot

Fixed. An independent review found it, with libvirt's default settings of ownership, which the lab turns off.
A live move was cancelled, the domain was shut off, and its host was drained. `virsh start` then failed: "Setting different DAC user or group on … which is already in use".

libvirt counts the users of an image, and remembers its owner, in the attributes `trusted.libvirt.security.*`. It clears them by the image's path, which an aborted copy has lost by then.
The next move reused that file with its attributes, and gave it another owner.

A destination now removes those attributes when it begins to fill a file. No domain can be using it: it has only its hidden name.

`TestAReusedSpareIsPrivateAndNoLongerLibvirts` failed without the fix.
