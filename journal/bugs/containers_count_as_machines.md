# Each container counted as a machine

- **Found by** a model that read the manual against its promises.
- **Showed.** With the image's defaults, one host could hold more shards than it may lose, and `status` had no word of it.
- **Cause.** The default of `machine` is the host name, which is the container's.
- **Fix.** The image sets `LEASEGRID_MACHINE` to nothing, which takes the default away. A node then says what to set, and exits.
- **Cost.** A container needs that setting.
- **Test.** `tests/faults/fixed/containers_count_as_machines.py`.
