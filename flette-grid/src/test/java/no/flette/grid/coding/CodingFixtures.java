package no.flette.grid.coding;

import java.io.IOException;
import java.util.Arrays;
import java.util.SplittableRandom;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.SimulatedDisk;
import no.flette.simulation.SimulatedWorld;

/** Inputs for the coding and content tests. */
public final class CodingFixtures {
  private CodingFixtures() {}

  /** Returns keys for the epochs from 0 to {@code currentEpoch}. */
  public static FolderKeys createKeys(int currentEpoch) {
    return new FolderKeys() {
      @Override
      public int getCurrentEpoch() {
        return currentEpoch;
      }

      @Override
      public byte[] getKey(int epoch) throws IOException {
        if (epoch > currentEpoch) {
          throw new IOException("no key for epoch " + epoch);
        }
        byte[] key = new byte[32];
        Arrays.fill(key, (byte) epoch);
        return key;
      }
    };
  }

  public static byte[] createRandomBytes(long seed, int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(seed).nextBytes(bytes);
    return bytes;
  }

  /** Returns a copy of {@code original} with 4 KiB of new bytes inserted at {@code position}. */
  public static byte[] insertBytes(byte[] original, int position) {
    byte[] inserted = createRandomBytes(~position, 4096);
    byte[] result = Arrays.copyOf(original, original.length + inserted.length);
    System.arraycopy(inserted, 0, result, position, inserted.length);
    System.arraycopy(
        original, position, result, position + inserted.length, original.length - position);
    return result;
  }

  static FileHandle openFile(byte[] content) throws IOException {
    SimulatedDisk disk = new SimulatedWorld(1).addNode("node").getDisk("disk");
    disk.writeFile("file", content);
    return disk.openFile("file", OpenMode.READ);
  }
}
