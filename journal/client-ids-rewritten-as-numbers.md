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

**Gaps and a regression,** found by an independent, model-run test of this fix:

| Symptom | Fix | Test |
|---|---|---|
| `1000` and `1000.0` still counted twice after a run across a rollover, a first file with both notations, or a run of 0.3.0 | The bulk submitter uses the other notation's secret if that has sent a share of the first value. If the metric takes one value, it omits the row. This costs two hashes per row with an integer ID. | `integer_id_in_two_notations_sends_one_share` |
| One file could have `1000.0` and `1000,0` | The separator is part of the notation. `1,000` and `7.000` are ambiguous, and remain exact text. | `client_ids_that_were_rewritten_as_numbers_are_refused` |
| An interrupted import of 0.3.0 with `7` and `007` was refused, and the corrected file repeated every row | Such an import resumes with a warning, and still counts `7` and `007` as two clients | `submit_resumes_an_import_of_release_0_3_with_two_notations_of_an_id` |
| `submit --erase` left the files of notations | It deletes them | `submit_erases_the_notations_of_client_ids` |
| The checks for summary rows and across runs also refused an interrupted import of 0.3.0 | Every plausibility check of the rows yields only a warning for a resumption. The checks of the CSV syntax and the header still refuse. | `submit_resumes_an_import_of_release_0_3_with_an_id_that_resembles_a_subtotal` |
| A private metric sampled `7` and `7.0` separately, and 10,001 clients were estimated as 19,371 | An integer ID outside the sample gets its mark too, so the store grows as for a single value | `integer_id_in_two_notations_is_sampled_once` |

Release 0.3.0 left no record of a client outside the sample. In the epoch of an upgrade, its other notation is thus sampled again.
Sampling by the ID without `.0` would instead sample an unchanged `7.0` again in that epoch.
