# Bug 557: the gate fails on a fresh machine

**Fixed.** An independent review found that `.ci/install` lacked `ovmf`, which the tests of evacuation need. An earlier installation had hidden that. The script now installs it, at no other cost.
