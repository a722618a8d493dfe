package no.flette.testkit.simulator;

/** All that a user can observe of a version. Renames and resolves can give two versions one key. */
record VersionKey(String path, int contentId) {
  @Override
  public String toString() {
    return path + "=c" + contentId;
  }
}
