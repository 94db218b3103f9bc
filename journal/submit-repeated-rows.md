# `submit` counted rows twice

**Found by** an independent, model-run test of the clients.

**Symptom.** A run that was resumed after its epoch's close started at the first row, so 2,705 acknowledged rows counted in two epochs. A run
whose output went to a full device failed, and its repetition counted all rows twice.

**Cause.** Any refusal deleted the import's progress, and so did `finish_import`, which ran before the result was printed.

**Fix.** The import ends after the result is printed, and a failure to end it no longer fails the command. A refusal affects only its chunk.
The chunk is repeated by itself only if every report was refused at its first attempt. Otherwise its outcome cannot be learned: the close has deleted the report IDs, and an
earlier request may have been stored. Resending such rows may count them twice and skipping them may lose them, so neither can be a default with exit status 0. `submit` names
the rows, and `--unconfirmed` decides.

A kill between the last write and the exit still looks like a failure. The printed result tells the two apart.

**Tests.** `bulk::import_that_resumes_after_the_close_repeats_no_acknowledged_report`, `bulk::refusal_repeats_a_chunk_only_if_none_of_it_can_count` and
`client_state::submit_that_cannot_print_its_result_is_repeated_without_counting_twice`.

**Cost.** A run that is resumed after the close needs a decision of the operator.
