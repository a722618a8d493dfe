package no.flette.platform.fs;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.HashSet;
import java.util.Set;

/** Lists open files with libproc. The layouts are those of xnu's {@code sys/proc_info.h}. */
final class MacDescriptors {
  private static final int PROC_UID_ONLY = 4;
  private static final int PROC_PIDLISTFDS = 1;
  private static final int PROC_PIDFDVNODEINFO = 1;
  private static final int PROX_FDTYPE_VNODE = 1;
  private static final int FWRITE = 0x2;
  private static final int VNODE_FDINFO_BYTES = 176;
  private static final int DEVICE_OFFSET = 24;
  private static final int INODE_OFFSET = 32;
  private static final int LIST_BYTES = 256 << 10;

  private MacDescriptors() {}

  /** Returns the files that this user's processes have open for writing. */
  static Set<WriterTable.FileId> listWrittenFiles() {
    Set<WriterTable.FileId> files = new HashSet<>();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment list = arena.allocate(LIST_BYTES, Long.BYTES);
      MemorySegment info = arena.allocate(VNODE_FDINFO_BYTES, Long.BYTES);
      for (int processId :
          readInts(
              list,
              callLibc("proc_listpids", PROC_UID_ONLY, callLibc("geteuid"), list, LIST_BYTES))) {
        // Pairs of a descriptor and its type.
        int[] pairs =
            readInts(
                list, callLibc("proc_pidinfo", processId, PROC_PIDLISTFDS, 0, list, LIST_BYTES));
        for (int index = 0; index < pairs.length; index += 2) {
          if (pairs[index + 1] == PROX_FDTYPE_VNODE
              && callLibc(
                      "proc_pidfdinfo",
                      processId,
                      pairs[index],
                      PROC_PIDFDVNODEINFO,
                      info,
                      VNODE_FDINFO_BYTES)
                  > 0
              && (info.get(JAVA_INT, 0) & FWRITE) != 0) {
            files.add(
                new WriterTable.FileId(
                    info.get(JAVA_INT, DEVICE_OFFSET), info.get(JAVA_LONG, INODE_OFFSET)));
          }
        }
      }
    }
    return files;
  }

  /** A call fails, and so lists nothing, for a process that has exited. */
  private static int[] readInts(MemorySegment list, int byteCount) {
    return list.asSlice(0, Math.max(byteCount, 0)).toArray(JAVA_INT);
  }

  private static int callLibc(String name, Object... arguments) {
    return MacHost.LIBC.callFunction(name, arguments).getIntValue();
  }
}
