package no.flette.grid.backup;

import java.util.ArrayList;
import java.util.List;

/** Keeps the first messages of any number of problems. */
final class Problems {
  private static final int MAX_MESSAGE_COUNT = 100;

  private final List<String> messages = new ArrayList<>();
  private long omittedCount;

  void addProblem(String message) {
    if (messages.size() == MAX_MESSAGE_COUNT) {
      omittedCount++;
    } else if (!messages.contains(message)) {
      messages.add(message);
    }
  }

  List<String> listMessages() {
    List<String> result = new ArrayList<>(messages);
    if (omittedCount > 0) {
      result.add("%d further problems".formatted(omittedCount));
    }
    return result;
  }
}
