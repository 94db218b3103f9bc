# A measurement with long labels aborted the application at every start

**Found by** an independent, model-run test.

**Symptom.** A metric had 8 enumerations with labels of 8,192 bytes. `record` saved the measurement, and the C++ example then died with SIGABRT in that run and every later one.

**Cause.** The OPRF's input has the labels and is limited to 65,535 bytes, but only the report's size was checked, in which a label is an index.

**Fix.** Both cores refuse such a measurement when it is recorded. The Rust core drops a stored one when it opens, and tells the application.
Refusing the definition would not help a cluster that has registered it, and would refuse its short labels too.

**Tests.** `labels_that_exceed_the_oprf_input_together_are_refused`, in both cores, on both sides of the limit.

**Cost.** `ValueError` has a new variant.
