package no.flette.cli.daemon;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Returns the heap that a burst needed to the operating system, with one full collection after the
 * burst. An idle JVM never collects by itself, and a periodic collection would cost CPU time
 * without end. See journal/footprint.md.
 */
final class HeapTrimmer {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(5);

  /** Outlasts the timeouts of worker threads and index caches, whose memory is then garbage. */
  private static final int IDLE_SAMPLE_COUNT = 5;

  private static final long MAX_IDLE_BYTES_PER_SAMPLE = 8 << 20;

  /** Smaller growth is the collector's adjustment to a steady load, and would only recur. */
  private static final long MIN_GROWTH_BYTES = 32 << 20;

  private static final String MIN_FREE_OPTION = "MinHeapFreeRatio";
  private static final String MAX_FREE_OPTION = "MaxHeapFreeRatio";
  private static final String TRIMMED_FREE_PERCENT = "20";

  private long trimmedHeapBytes;
  private long previousUsedBytes;
  private int idleSampleCount;

  HeapTrimmer(long heapBytes) {
    trimmedHeapBytes = heapBytes;
  }

  static void startThread() {
    Thread.ofPlatform().name("heap-trimmer").daemon().start(HeapTrimmer::runSampling);
  }

  /** Records a sample, and returns whether the heap has grown and the process is now idle. */
  boolean addSample(long heapBytes, long usedBytes) {
    boolean isIdle = Math.abs(usedBytes - previousUsedBytes) <= MAX_IDLE_BYTES_PER_SAMPLE;
    previousUsedBytes = usedBytes;
    idleSampleCount = isIdle ? Math.min(idleSampleCount + 1, IDLE_SAMPLE_COUNT) : 0;
    trimmedHeapBytes = Math.min(trimmedHeapBytes, heapBytes);
    return idleSampleCount == IDLE_SAMPLE_COUNT && heapBytes - trimmedHeapBytes >= MIN_GROWTH_BYTES;
  }

  void recordTrim(long heapBytes) {
    trimmedHeapBytes = heapBytes;
    idleSampleCount = 0;
  }

  private static void runSampling() {
    Runtime runtime = Runtime.getRuntime();
    HeapTrimmer trimmer = new HeapTrimmer(runtime.totalMemory());
    while (true) {
      LockSupport.parkNanos(SAMPLE_INTERVAL.toNanos());
      long heapBytes = runtime.totalMemory();
      if (trimmer.addSample(heapBytes, heapBytes - runtime.freeMemory())) {
        shrinkHeap();
        trimmer.recordTrim(runtime.totalMemory());
      }
    }
  }

  /** As permanent options, these ratios would also shrink the heap in the middle of a burst. */
  private static void shrinkHeap() {
    var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    String minFreePercent = options.getVMOption(MIN_FREE_OPTION).getValue();
    String maxFreePercent = options.getVMOption(MAX_FREE_OPTION).getValue();
    // The JVM rejects any step after which the minimum exceeds the maximum.
    options.setVMOption(MIN_FREE_OPTION, "0");
    options.setVMOption(MAX_FREE_OPTION, TRIMMED_FREE_PERCENT);
    System.gc();
    options.setVMOption(MAX_FREE_OPTION, maxFreePercent);
    options.setVMOption(MIN_FREE_OPTION, minFreePercent);
  }
}
