# A Python worker process lost its last calls

**Found by** an independent, model-run test.

**Symptom.** Each of 4 forked `multiprocessing` workers opened its own client, and exited with 0. The stores had 0 of 28 added and 0 of 4 recorded.

**Cause.** The package saved in an `atexit` handler, but such a worker ends with `os._exit`. A worker of a `Pool` is even ended with SIGTERM when its `with` block ends.

**Fix.** The client also registers a finalizer of `multiprocessing`. In a daemonic process, which its parent ends by a signal, each call waits until it is saved.
A handler of SIGTERM would avoid that wait, but a library cannot own an application's signals, and only the main thread could install it.

**Tests.** `test_python_worker_processes_save_their_calls`, for the three start methods.

**Cost.** One write per call in a daemonic process. A child of a bare `os.fork` that ends with `os._exit` runs no code of the library, so it must call `save`.

**A regression,** found by an independent, model-run test of this fix. The first finalizer shut the client down, but `multiprocessing` runs finalizers before it joins the process's threads, whose later calls then raised.
It now only saves, and makes each later call save. Joining the threads in it would deadlock with a `ThreadPoolExecutor`, which ends its threads later.
