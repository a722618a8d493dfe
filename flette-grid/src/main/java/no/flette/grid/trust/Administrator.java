package no.flette.grid.trust;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import no.flette.grid.FolderId;
import no.flette.grid.coding.FolderKeys;
import no.flette.grid.format.Envelope;
import no.flette.grid.proto.AdministratorProto;
import no.flette.grid.proto.FolderFact;
import no.flette.grid.proto.Signed;
import no.flette.grid.proto.Statement;
import no.flette.grid.trust.Membership.Authority;
import no.flette.grid.trust.Secrets.Purpose;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileSystem;

/**
 * The key that signs membership statements. Its signing key, its exchange key and all folder keys
 * derive from one secret, so two copies of it never assign different keys to one epoch.
 */
public final class Administrator {
  public static final String FILE_NAME = "administrator-key";

  private static final Envelope ENVELOPE = new Envelope("administrator key", 1, 4096);
  private static final int IDENTITY_ENTROPY_BYTES = 256;

  private final ByteString secret;
  private final ByteString signingSecret;
  private final ByteString exchangeSecret;
  private final Authority authority;

  private Administrator(ByteString secret) {
    this.secret = secret;
    signingSecret = Secrets.deriveBytes(secret, "administrator signing", Secrets.KEY_BYTES);
    exchangeSecret = Secrets.deriveBytes(secret, "administrator exchange", Secrets.KEY_BYTES);
    authority =
        new Authority(
            Secrets.computeSigningKey(signingSecret), Secrets.computeExchangeKey(exchangeSecret));
  }

  public static Administrator generateKeys(RandomGenerator random) {
    return new Administrator(Secrets.generateSecret(random));
  }

  public static Administrator parseKeys(byte[] bytes) throws IOException {
    ByteString secret = ENVELOPE.unwrapMessage(bytes, AdministratorProto.parser()).getSecret();
    Secrets.checkKeyLength("administrator's secret", secret);
    return new Administrator(secret);
  }

  public static Administrator loadKeys(FileSystem home) throws IOException {
    return parseKeys(FileOperations.readAll(home, FILE_NAME));
  }

  public byte[] toBytes() {
    return ENVELOPE.wrapMessage(AdministratorProto.newBuilder().setSecret(secret).build());
  }

  /** Returns the identity with which every copy of this key connects to servers. */
  public Identity deriveIdentity() {
    ByteBuffer entropy =
        Secrets.deriveBytes(secret, "administrator identity", IDENTITY_ENTROPY_BYTES)
            .asReadOnlyByteBuffer();
    return Identity.generateIdentity(entropy::getLong);
  }

  /** Returns the membership of a new grid, which has no statements. */
  public Membership createMembership() {
    return new Membership(authority, SignatureVerifier.ED25519, List.of());
  }

  /** Starts a set of changes to {@code base}, which should be the newest membership available. */
  public MembershipEdit startEdit(Membership base) throws IOException {
    if (!base.getAuthority().equals(authority)) {
      throw new IOException("the membership belongs to a grid with another administrator key");
    }
    return new MembershipEdit(this, base);
  }

  /** Returns every folder of {@code membership} with its name and keys. */
  public List<FolderAccess> listFolders(Membership membership) {
    FactIndex index = membership.buildIndex();
    List<FolderAccess> result = new ArrayList<>();
    for (FolderInfo folder : membership.listFolders()) {
      long folderId = folder.id().value();
      NavigableMap<Integer, ByteString> keys = new TreeMap<>();
      for (int epoch = 0; epoch <= folder.keyEpoch(); epoch++) {
        keys.put(epoch, deriveFolderKey(folderId, epoch));
      }
      String name = decryptName(Objects.requireNonNull(index.ensureFolder(folderId).folder));
      result.add(
          new FolderAccess(
              folder.id(), name, true, new KeyChain(folder.id(), keys), folder.retention()));
    }
    return result;
  }

  /** Returns the keys of all epochs of any folder. Without a membership, none may encrypt. */
  public FolderKeys deriveReadKeys(FolderId folderId) {
    return new FolderKeys() {
      @Override
      public int getCurrentEpoch() {
        throw new IllegalStateException("the current epoch of folder " + folderId + " is unknown");
      }

      @Override
      public byte[] getKey(int epoch) {
        return deriveFolderKey(folderId.value(), epoch).toByteArray();
      }
    };
  }

  ByteString deriveFolderKey(long folderId, int epoch) {
    return Secrets.deriveBytes(
        secret, "folder " + new FolderId(folderId) + " " + epoch, Secrets.KEY_BYTES);
  }

  ByteString encryptName(long folderId, String name) {
    return applyNameKeystream(folderId, ByteString.copyFromUtf8(name));
  }

  String decryptName(FolderFact folder) {
    return applyNameKeystream(folder.getFolderId(), folder.getEncryptedName()).toStringUtf8();
  }

  ByteString computeSharedSecret(PublicIdentity device) {
    return Secrets.computeSharedSecret(exchangeSecret, device.exchangeKey());
  }

  Signed signStatement(Statement statement) {
    return signPayload(DigestDomain.STATEMENT, statement.toByteString());
  }

  Signed signPayload(DigestDomain domain, ByteString payload) {
    return domain.signPayload(payload, signingSecret, authority.signingKey());
  }

  private ByteString applyNameKeystream(long folderId, ByteString data) {
    return Secrets.applyKeystream(
        deriveFolderKey(folderId, 0), Purpose.FOLDER_NAME, folderId, 0, data);
  }
}
