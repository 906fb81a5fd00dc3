# Bug 981: a sparse base image stalls a drain

Fixed. An independent review of disks and domains found it.

**How it showed.** A domain's raw base of 16 GiB had 4 KiB of data. The drain was estimated at 1.2 s, and missed its deadline of 25 s.

**Cause.** Each host hashed the whole image, with its holes.

**Fix.** An image that is mostly holes, and has over 1 GiB of them, gets a digest that leaves out blocks of zeros. The other host computes whichever kind it is given, so stored digests and those of 8d6a4501 still hold.

**Cost.** An agent of 8d6a4501 knows only the plain digest, and so refuses such a domain from an upgraded host. The estimate still leaves out the hashing of an image's data, which each host does once after its boot.

**Test.** `TestSparseImagesAreComparedByTheirDataAlone`. An independent review took the fix out, and the test only timed out, since it would hash 5 TiB. It now begins with 1 GiB, and fails in 2 s.
