# A write in the mount ignored its offset

**Found by.** An independent tester (a model), with `mount_append_flag_corrupts_file.py`.

**Symptom.** A page of a mapping, or a write after `fcntl` had cleared `O_APPEND`, was appended, and the corrupt file was published.

**Cause.** The real descriptor kept `O_APPEND`, with which Linux ignores the offset of `pwrite`.

**Fix.** The descriptor never has the flag. Each write request carries the current flags, and only one with `O_APPEND` is appended, by `pwritev2` with `RWF_APPEND`.

**Rejected.** Using the kernel's offset for appends too: it is outdated after an append in the working copy, which would be overwritten.

**Cost.** None.

**Tests.** The script; `mount_model.py`.
