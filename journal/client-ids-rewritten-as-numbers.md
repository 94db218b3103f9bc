# Client IDs that were rewritten as numbers split or merged clients

**Found by** a review of the code.

**Symptom.** With the IDs `1000` to `1024` and `1000.0` to `1024.0`, as pandas writes them, `submit` published a value of 25 clients with 50. That took one file or two runs.
60 IDs that Excel had rounded to `1.23457E+15` counted as one client. `plan` counted in the same way.

**Cause.** IDs are compared as text.

**Fix.** `plan` and `submit` refuse a file that has one integer in two notations, or an ID that may be rounded: a floating-point number from 2^53 on, or one with a signed exponent.
R's exact abbreviations below 10^11, such as `1e+05`, and hexadecimal IDs such as `12e4` pass. `submit` also stores whether a metric's first file of the epoch has `7` or `7.0`, and refuses the other notation in that epoch.

Removing the `.0` instead would give each such client a second identity in the epoch of the upgrade. Refusing every `7.0` would stop a pipeline that has always written it.

**Tests.** `client_ids_that_were_rewritten_as_numbers_are_refused`, `unambiguous_client_ids_may_resemble_numbers` and `submit_refuses_another_notation_of_the_client_ids_in_one_epoch`.

**Cost.** A hash table entry per integer ID while a file is read, one more status request, and a small file per metric in `submit/`. Clients that really are named `7` and `007` need other IDs.
Across runs only `.0` is recognized, so `007` in one file and `7` in another are still two clients.
