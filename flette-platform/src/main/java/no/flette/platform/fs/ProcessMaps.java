package no.flette.platform.fs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import no.flette.platform.fs.NativeBuffers.Region;
import org.jspecify.annotations.Nullable;

/** Reads the paths of one Linux process's shared, writable file mappings. */
final class ProcessMaps {
  private static final long PROCMAP_QUERY = 0xc0686611L;

  /** Selects the next mapping that is writable, shared and backed by a file. */
  private static final long QUERY_FLAGS = 0x10 | 0x02 | 0x08 | 0x20;

  // The layout of struct procmap_query.
  private static final int QUERY_BYTES = 104;
  private static final int FLAGS_OFFSET = 8;
  private static final int ADDRESS_OFFSET = 16;
  private static final int END_ADDRESS_OFFSET = 32;
  private static final int NAME_SIZE_OFFSET = 80;
  private static final int NAME_ADDRESS_OFFSET = 88;

  private ProcessMaps() {}

  static List<String> listPaths(String processId) throws IOException {
    List<String> paths = queryPaths(processId);
    return paths != null ? paths : parsePaths(processId);
  }

  /** Lets the kernel skip the other mappings. Returns null if that fails, as before Linux 6.11. */
  private static @Nullable List<String> queryPaths(String processId) throws IOException {
    List<String> paths = new ArrayList<>();
    try (Descriptor maps = openFile(processId + "/maps")) {
      Region query = NativeBuffers.getForThread().structure;
      Region name = NativeBuffers.getForThread().secondPath;
      query.bytes().put(0, new byte[QUERY_BYTES]).putLong(0, QUERY_BYTES);
      query.bytes().putLong(FLAGS_OFFSET, QUERY_FLAGS).putLong(NAME_ADDRESS_OFFSET, name.address());
      while (true) {
        query.bytes().putLong(ADDRESS_OFFSET, query.bytes().getLong(END_ADDRESS_OFFSET));
        query.bytes().putInt(NAME_SIZE_OFFSET, NativeBuffers.MAX_PATH_BYTES);
        long result = Syscall.IOCTL.invoke(maps.number(), PROCMAP_QUERY, query.address());
        if (result != 0) {
          return result == -Errno.ENOENT ? paths : null;
        }
        paths.add(new String(name.getStringBytes(0, NativeBuffers.MAX_PATH_BYTES), UTF_8));
      }
    }
  }

  static List<String> parsePaths(String processId) throws IOException {
    return readText(processId + "/maps")
        .lines()
        .filter(line -> line.startsWith(" rw-s ", line.indexOf(' ')) && line.contains("/"))
        .map(line -> line.substring(line.indexOf('/')))
        .toList();
  }

  /**
   * Reads {@code path}, which is relative to /proc. Replaces invalid UTF-8, which the names of
   * commands and of other trees' files may contain.
   */
  static String readText(String path) throws IOException {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try (Descriptor file = openFile(path)) {
      Region data = NativeBuffers.getForThread().secondPath;
      while (true) {
        long result = Syscall.READ.invoke(file.number(), data.address(), data.bytes().capacity());
        byte[] bytes = new byte[(int) file.checkResult(result)];
        if (bytes.length == 0) {
          return text.toString(UTF_8);
        }
        data.bytes().get(0, bytes);
        text.writeBytes(bytes);
      }
    }
  }

  private static Descriptor openFile(String path) throws IOException {
    return Descriptor.openPath("/proc/" + path, Descriptor.READ_FLAGS);
  }
}
