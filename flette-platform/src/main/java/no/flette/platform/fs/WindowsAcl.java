package no.flette.platform.fs;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import no.flette.platform.os.NativeLibrary;
import no.flette.platform.os.NativeLibrary.Result;
import org.jspecify.annotations.Nullable;

/** Access control lists on Windows, where a move keeps the list that the old directory gave. */
final class WindowsAcl {
  private static final NativeLibrary ADVAPI32 = NativeLibrary.loadLibrary("advapi32");
  private static final int OWNER_AND_GROUP_SECURITY_INFORMATION = 0x3;
  private static final int DACL_SECURITY_INFORMATION = 0x4;

  /** SEF_DACL_AUTO_INHERIT, and the two SEF_AVOID flags that make a token unnecessary. */
  private static final int INHERIT_FLAGS = 0x1 | 0x8 | 0x10;

  /** GENERIC_MAPPING: the read, write, execute and full rights of files. */
  private static final int[] FILE_RIGHTS = {0x120089, 0x120116, 0x1200A0, 0x1F01FF};

  /** A list has at most 64 KiB. */
  private static final int MAX_DESCRIPTOR_BYTES = 65 << 10;

  // Offsets in SECURITY_DESCRIPTOR_RELATIVE, and in its ACL.
  private static final long CONTROL_OFFSET = 2;
  private static final long DACL_OFFSET = 16;
  private static final long FIRST_ACE_FLAGS_OFFSET = 9;

  private static final int SE_DACL_PROTECTED = 0x1000;
  private static final int INHERITED_ACE = 0x10;

  private WindowsAcl() {}

  static void copyFromFile(Path model, Path entry) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment descriptor = readDescriptor(arena, model, DACL_SECURITY_INFORMATION);
      if (descriptor != null) {
        writeList(arena, entry, descriptor);
      }
    }
  }

  static void inheritFromDirectory(Path directory, Path entry) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment parent = readDescriptor(arena, directory, DACL_SECURITY_INFORMATION);
      MemorySegment creator = readDescriptor(arena, entry, OWNER_AND_GROUP_SECURITY_INFORMATION);
      if (parent == null || creator == null) {
        return;
      }
      MemorySegment inherited = arena.allocate(ADDRESS);
      int isContainer = Files.isDirectory(entry, NOFOLLOW_LINKS) ? 1 : 0;
      MemorySegment rights = arena.allocateFrom(JAVA_INT, FILE_RIGHTS);
      Win32.checkSuccess(
          ADVAPI32.callFunction(
              "CreatePrivateObjectSecurityEx",
              parent,
              creator,
              inherited,
              0,
              isContainer,
              INHERIT_FLAGS,
              0,
              rights),
          entry);
      try {
        writeList(arena, entry, inherited.get(ADDRESS, 0));
      } finally {
        ADVAPI32.callFunction("DestroyPrivateObjectSecurity", inherited);
      }
    }
  }

  /**
   * Returns whether {@code entry} blocks inheritance, or has a list entry that is not inherited.
   */
  static boolean hasExplicitList(Path entry) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment descriptor = readDescriptor(arena, entry, DACL_SECURITY_INFORMATION);
      int listOffset = descriptor == null ? 0 : descriptor.get(JAVA_INT, DACL_OFFSET);
      // Explicit entries precede inherited ones.
      return descriptor != null
          && listOffset != 0
          && ((descriptor.get(JAVA_SHORT, CONTROL_OFFSET) & SE_DACL_PROTECTED) != 0
              || (descriptor.get(JAVA_BYTE, listOffset + FIRST_ACE_FLAGS_OFFSET) & INHERITED_ACE)
                  == 0);
    }
  }

  /** Returns null if the volume has no lists, or does not let this user read them. */
  private static @Nullable MemorySegment readDescriptor(Arena arena, Path path, int parts)
      throws IOException {
    MemorySegment descriptor = arena.allocate(MAX_DESCRIPTOR_BYTES, Long.BYTES);
    Result result =
        ADVAPI32.callFunction(
            "GetFileSecurityW",
            Win32.toLongPath(path),
            parts,
            descriptor,
            descriptor.byteSize(),
            arena.allocate(JAVA_INT));
    checkUnlessUnavailable(result, path);
    return result.getIntValue() == 0 ? null : descriptor;
  }

  private static void writeList(Arena arena, Path entry, MemorySegment descriptor)
      throws IOException {
    MemorySegment list = arena.allocate(JAVA_LONG);
    ADVAPI32.callFunction(
        "GetSecurityDescriptorDacl",
        descriptor,
        arena.allocate(JAVA_INT),
        list,
        arena.allocate(JAVA_INT));
    // A descriptor without a list would grant everyone full access.
    if (list.get(JAVA_LONG, 0) != 0) {
      checkUnlessUnavailable(
          ADVAPI32.callFunction(
              "SetFileSecurityW", Win32.toLongPath(entry), DACL_SECURITY_INFORMATION, descriptor),
          entry);
    }
  }

  private static void checkUnlessUnavailable(Result result, Path path) throws IOException {
    if (!Win32.isUnsupported(result) && !Win32.hasError(result, Win32.ERROR_ACCESS_DENIED)) {
      Win32.checkSuccess(result, path);
    }
  }
}
