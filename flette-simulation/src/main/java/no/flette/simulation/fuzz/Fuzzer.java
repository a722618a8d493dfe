package no.flette.simulation.fuzz;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.stream.LongStream;

/** Runs fuzz targets. The default seeds are the fixed corpus of CI; bin/fuzz selects others. */
public final class Fuzzer {
  private static final long FIRST_SEED = Long.getLong("fuzz.firstSeed", 1);
  private static final long SEED_COUNT = Long.getLong("fuzz.seedCount", 2);
  private static final int INPUTS_PER_SEED = 1000;
  private static final long MAX_ALLOCATED_BYTES = 64 << 20;
  private static final int MAX_PRINTED_BYTES = 2000;

  /** A decoder. It refuses an input with an {@link IOException}. */
  @FunctionalInterface
  public interface Target {
    void decodeInput(byte[] input) throws IOException;
  }

  private Fuzzer() {}

  public static LongStream listSeeds() {
    return LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT);
  }

  /**
   * Requires {@code target} to accept each of {@code samples}, and to accept or refuse each of
   * their mutations within an allocation limit.
   */
  public static void fuzzDecoder(
      List<byte[]> samples, BiFunction<Mutator, byte[], byte[]> mutation, Target target)
      throws IOException {
    for (byte[] sample : samples) {
      target.decodeInput(sample);
    }
    for (long seed : listSeeds().toArray()) {
      Mutator mutator = new Mutator(new SplittableRandom(seed));
      for (int index = 0; index < INPUTS_PER_SEED; index++) {
        byte[] input = mutation.apply(mutator, samples.get(index % samples.size()));
        try {
          checkInput(target, input);
        } catch (RuntimeException | AssertionError | StackOverflowError | OutOfMemoryError e) {
          String prefix =
              HexFormat.of().formatHex(input, 0, Math.min(input.length, MAX_PRINTED_BYTES));
          throw new AssertionError("seed %d, input %d: %s".formatted(seed, index, prefix), e);
        }
      }
    }
  }

  private static void checkInput(Target target, byte[] input) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long initialBytes = threads.getCurrentThreadAllocatedBytes();
    try {
      target.decodeInput(input);
    } catch (IOException refusal) {
      if (refusal.getMessage() == null || refusal.getMessage().isBlank()) {
        throw new AssertionError("the refusal names no cause", refusal);
      }
    }
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - initialBytes;
    if (allocatedBytes > MAX_ALLOCATED_BYTES) {
      throw new AssertionError(allocatedBytes + " bytes allocated for an input of " + input.length);
    }
  }
}
