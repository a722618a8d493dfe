package no.flette.cli.mount;

import java.io.IOException;
import no.flette.platform.os.NativeLibrary;

/** A failure with the Linux error number that the application gets. */
final class ErrnoException extends IOException {
  static final int ENOENT = 2;
  static final int EIO = 5;
  static final int EAGAIN = 11;
  static final int EACCES = 13;
  static final int EBUSY = 16;
  static final int EINVAL = 22;
  static final int ENAMETOOLONG = 36;
  static final int ENOTEMPTY = 39;
  static final int EILSEQ = 84;

  private static final long serialVersionUID = 1;
  private static final NativeLibrary LIBC = NativeLibrary.loadLibc();

  private final int errorNumber;

  ErrnoException(int errorNumber) {
    super("errno " + errorNumber);
    this.errorNumber = errorNumber;
  }

  /** Calls a libc function whose result fits an int, and is negative on failure. */
  static int callLibc(String name, Object... arguments) throws ErrnoException {
    NativeLibrary.Result result = LIBC.callFunction(name, arguments);
    if (result.getIntValue() < 0) {
      throw new ErrnoException(result.errorCode());
    }
    return result.getIntValue();
  }

  int getErrorNumber() {
    return errorNumber;
  }
}
