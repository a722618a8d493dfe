package no.flette.platform.fs;

import java.io.IOException;
import java.nio.ByteBuffer;
import no.flette.platform.fs.NativeBuffers.Region;

/** The type and free space of a Linux file system, from the 64-bit {@code struct statfs}. */
record Statfs(int magic, long usableBytes, long mountFlags) {
  private static final int EXT4 = 0xEF53;
  private static final int XFS = 0x58465342;
  private static final int BTRFS = 0x9123683E;
  private static final int F2FS = 0xF2F52010;
  private static final int TMPFS = 0x01021994;
  private static final int OVERLAY = 0x794C7630;
  private static final int NFS = 0x6969;
  private static final int CIFS = 0xFF534D42;
  private static final int SMB2 = 0xFE534D42;
  private static final int VFAT = 0x4D44;
  private static final int EXFAT = 0x2011BAB0;
  private static final int NTFS3 = 0x7366746E;
  private static final int ZFS = 0x2FC12FC1;
  private static final int BCACHEFS = 0xCA451A4E;
  private static final int CEPH = 0x00C36400;
  private static final int V9FS = 0x01021997;
  private static final int GFS2 = 0x01161970;
  private static final int OCFS2 = 0x7461636F;
  private static final int ECRYPTFS = 0xF15F;

  private static final int ST_NOATIME = 0x400;

  /** With fewer free inodes no space is usable, because opening one store takes several. */
  private static final int MIN_FREE_INODE_COUNT = 16;

  static Statfs readDescriptor(Descriptor descriptor) throws IOException {
    Region structure = NativeBuffers.getForThread().structure;
    descriptor.checkResult(Syscall.FSTATFS.invoke(descriptor.number(), structure.address()));
    ByteBuffer bytes = structure.bytes();
    long availableBlocks = bytes.getLong(32);
    long blockBytes = bytes.getLong(72);
    Statfs result =
        new Statfs((int) bytes.getLong(0), availableBlocks * blockBytes, bytes.getLong(80));
    long inodeCount = bytes.getLong(40);
    long freeInodeCount = bytes.getLong(48);
    // Btrfs reports no inodes, and the counts of FUSE and network file systems can be arbitrary.
    return result.isNative() && inodeCount > 0 && freeInodeCount < MIN_FREE_INODE_COUNT
        ? new Statfs(result.magic, 0, result.mountFlags)
        : result;
  }

  /**
   * Returns whether this is a local Linux file system, on which names fold only in directories with
   * the casefold attribute, and {@code syncfs} is as durable as an fsync of every file.
   */
  boolean isNative() {
    return switch (magic) {
      case EXT4, XFS, BTRFS, F2FS, TMPFS, OVERLAY -> true;
      default -> false;
    };
  }

  /** Returns whether only this machine can write. FUSE and unknown types may be remote. */
  boolean isLocal() {
    return switch (magic) {
      case VFAT, EXFAT, NTFS3, ZFS, BCACHEFS, ECRYPTFS -> true;
      default -> isNative();
    };
  }

  boolean hasAccessTimes() {
    return isNative() && (mountFlags & ST_NOATIME) == 0;
  }

  boolean isNetwork() {
    return !hasReliableLeases()
        || magic == CEPH
        || magic == V9FS
        || magic == GFS2
        || magic == OCFS2;
  }

  /** Network file systems refuse a lease whenever the server has not delegated the file. */
  boolean hasReliableLeases() {
    return magic != NFS && magic != CIFS && magic != SMB2;
  }

  boolean hasWindowsNames() {
    return magic == VFAT || magic == EXFAT || magic == CIFS || magic == SMB2;
  }
}
