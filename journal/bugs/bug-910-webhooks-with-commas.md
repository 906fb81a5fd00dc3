# Bug 910: two webhooks with a comma between them are one URL

Fixed. It was [a lead](../leads-on-clients-and-routes.md) of an independent review.

**How it showed.** `webhook: a, b` was read as one URL.

**Cause.** Other lists may be written with commas. This one was not split, and a URL may have a comma too.

**Fix.** A comma before `http://` or `https://` parts two URLs.

**Test.** `TestWebhooksMayBeListedWithCommas` failed without the fix.
