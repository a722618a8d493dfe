package no.flette.simulation;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/** The bytes of a file, with the before-images that a power loss may bring back. */
final class FileData {
  private static final int SECTOR_BYTES = 512;

  private final Map<Integer, byte[]> syncedSectors = new HashMap<>();

  /** Zero from {@link #size} onwards. */
  private byte[] bytes = new byte[0];

  private int size;
  private int syncedSize;

  int getSize() {
    return size;
  }

  byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  int readBytes(long position, byte[] buffer, int offset, int length) {
    int count = Math.clamp(size - position, 0, length);
    System.arraycopy(bytes, (int) Math.min(position, size), buffer, offset, count);
    return count;
  }

  void writeBytes(int position, ByteBuffer data) {
    int end = position + data.remaining();
    saveSectors(position, end);
    reserveCapacity(end);
    data.get(bytes, position, data.remaining());
    size = Math.max(size, end);
  }

  void resizeFile(int newSize) {
    saveSectors(newSize, size);
    reserveCapacity(newSize);
    Arrays.fill(bytes, Math.min(newSize, size), size, (byte) 0);
    size = newSize;
  }

  void flipBit(int position, int bitIndex) {
    bytes[position] ^= (byte) (1 << bitIndex);
  }

  void syncData() {
    syncedSectors.clear();
    syncedSize = size;
  }

  /** Persists the size and each sector independently, so a file can be empty, torn or zeroed. */
  void losePower(RandomGenerator random) {
    if (size == syncedSize && syncedSectors.isEmpty()) {
      return;
    }
    int maxSize = Math.max(size, syncedSize);
    int newSize =
        switch (random.nextInt(5)) {
          case 0, 1 -> syncedSize;
          case 2, 3 -> size;
          default -> random.nextInt(Math.min(size, syncedSize), maxSize + 1);
        };
    double lossProbability = random.nextInt(3) / 2.0;
    for (int start = 0; start < maxSize; start += SECTOR_BYTES) {
      if (random.nextDouble() < lossProbability) {
        revertSector(start, Math.min(start + SECTOR_BYTES, maxSize));
      }
    }
    Arrays.fill(bytes, newSize, maxSize, (byte) 0);
    size = newSize;
    syncData();
  }

  private void revertSector(int start, int end) {
    byte[] synced = syncedSectors.get(start / SECTOR_BYTES);
    if (synced != null) {
      System.arraycopy(synced, 0, bytes, start, synced.length);
    }
    Arrays.fill(bytes, Math.clamp(syncedSize, start, end), end, (byte) 0);
  }

  private void saveSectors(int start, int end) {
    int limit = Math.min(end, syncedSize);
    for (int index = start / SECTOR_BYTES; start < limit && index * SECTOR_BYTES < limit; index++) {
      int from = index * SECTOR_BYTES;
      syncedSectors.computeIfAbsent(
          index, _ -> Arrays.copyOfRange(bytes, from, Math.min(from + SECTOR_BYTES, syncedSize)));
    }
  }

  private void reserveCapacity(int capacity) {
    if (capacity > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(capacity, bytes.length + bytes.length / 2));
    }
  }
}
