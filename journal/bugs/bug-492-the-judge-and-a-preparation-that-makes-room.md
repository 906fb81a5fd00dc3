# Bug 492: the judge fails a preparation that makes room

Fixed in the lab. [An independent review](../release-review.md) found it. No more than this was recorded of its cause and its fix.

**How it showed.** The judge failed a sound run, in which an extra move began in the preparation, and paused its VM in the drain.

**Test.** `TestAPreparedDrainMakesRoom`.
