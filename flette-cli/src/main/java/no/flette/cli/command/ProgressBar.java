package no.flette.cli.command;

import java.io.PrintWriter;

/** One line of a terminal that shows progress, and is erased on closing. Thread-safe. */
final class ProgressBar implements AutoCloseable {
  private static final int BAR_WIDTH = 24;

  /** A line that wraps cannot be overwritten. */
  private static final int MAX_LINE_WIDTH = 79;

  private final PrintWriter output;
  private boolean isEnabled;
  private String shownLine = "";

  /** Creates a bar that prints nothing unless {@code isTerminal}. */
  ProgressBar(PrintWriter output, boolean isTerminal) {
    this.output = output;
    this.isEnabled = isTerminal;
  }

  synchronized boolean isEnabled() {
    return isEnabled;
  }

  /** Shows {@code label} after the bar, or alone if {@code totalCount} is 0. */
  synchronized void showProgress(long doneCount, long totalCount, String label) {
    String line = Terminal.escapeText(label);
    if (totalCount > 0) {
      int filledWidth = Math.clamp(doneCount * BAR_WIDTH / totalCount, 0, BAR_WIDTH);
      line =
          "[%s%s] %s".formatted("#".repeat(filledWidth), " ".repeat(BAR_WIDTH - filledWidth), line);
    }
    replaceLine(line.substring(0, Math.min(line.length(), MAX_LINE_WIDTH)));
  }

  @Override
  public synchronized void close() {
    replaceLine("");
    isEnabled = false;
  }

  private void replaceLine(String line) {
    if (isEnabled && !line.equals(shownLine)) {
      output.print(line + " ".repeat(Math.max(0, shownLine.length() - line.length())) + "\r");
      output.flush();
      shownLine = line;
    }
  }
}
