# A transfer of over 30 s never reached the archive

**Found by** a review of every transfer that has a total timeout.

**Symptom.** Three nodes shared a link of 800 kbit/s to S3. Each upload of a file of 4.7 MB timed out, and the epoch was not archived after 240 s.

**Cause.** The S3 library limits a whole request to 30 s by default, and each attempt had the same size. The limit also applied to the download that verifies a written file, which has no parts.

**Fix.** A request fails after 30 s without a byte of its response. The HTTP client cannot observe an upload's progress, so one above 256 KiB has 15 minutes. The same epoch was archived after 144 s.

**Tests.** `only_a_large_upload_may_take_minutes` and `download_continues_while_bytes_arrive`.

**Cost.** A store that takes a large upload and never answers raises `archive_failing` after 15 minutes instead of 30 s.

**Limit.** Each part of 10 MiB needs 93 kbit/s.
