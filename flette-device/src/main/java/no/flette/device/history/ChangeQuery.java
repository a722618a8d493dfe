package no.flette.device.history;

/**
 * Selects the changes of a listing.
 *
 * @param path a file or directory, by its present or a former path; empty for the whole folder
 * @param untilMillis the inclusive upper limit of the times
 * @param device empty for all devices
 * @param searchText a {@link NameQuery} for the present or a former path; may be empty
 * @param isExpanded whether imports and mass deletes have one row per file
 */
public record ChangeQuery(
    String path,
    long sinceMillis,
    long untilMillis,
    String device,
    String searchText,
    boolean isExpanded) {
  ChangeQuery withPath(String newPath) {
    return new ChangeQuery(newPath, sinceMillis, untilMillis, device, searchText, isExpanded);
  }
}
