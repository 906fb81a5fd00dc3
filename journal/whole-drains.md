# What a whole drain costs

**Decision.** A channel wakes its threads less often, tracking begins on several cores, and the next move begins just before a first pass ends. A block keeps its huge page if it has a few pages of zeros.
