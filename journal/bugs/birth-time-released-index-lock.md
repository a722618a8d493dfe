# Reading the index's birth time released its SQLite lock

One `SELECT` by another SQLite client unlinked the write-ahead log of a running daemon.

**Cause.** `readBirthNanos` opened and closed the database. Closing any descriptor releases all POSIX locks that the process has on the file,
so the other client took itself for the last connection.

**Fix.** `statx` on the name. The store opens its database in no other way.

**Tests.** `SqliteStoreTest.readingTheBirthTimeKeepsTheDatabaseLock` and `index_lock_released.py`.
