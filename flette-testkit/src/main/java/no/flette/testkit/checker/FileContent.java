package no.flette.testkit.checker;

/** A content ID at a name. With the name under which it was written, it identifies a version. */
record FileContent(String file, String contentId) {
  /** Returns the same content at the path that a copy belongs to. */
  FileContent toVersionKey() {
    return new FileContent(FileNames.getOriginalPath(file), contentId);
  }

  @Override
  public String toString() {
    return contentId + " at " + file;
  }
}
