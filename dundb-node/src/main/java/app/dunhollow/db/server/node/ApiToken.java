package app.dunhollow.db.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import app.dunhollow.db.core.files.PrivateFiles;
import app.dunhollow.db.error.InvalidRequestException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** The bearer token of the HTTP API. */
public final class ApiToken {
  public static final String ENVIRONMENT_VARIABLE = "DUNDB_API_TOKEN";

  private static final String FILE_NAME = "api-token";
  private static final String SCHEME_PREFIX = "Bearer ";
  private static final int RANDOM_BYTE_COUNT = 32;

  private final String secret;

  /** Throws {@link InvalidRequestException} unless {@code secret} can be sent in a header. */
  public ApiToken(String secret) {
    if (!secret.matches("\\p{Graph}+")) {
      throw new InvalidRequestException(
          "The token in %s or %s is invalid, expected one or more ASCII characters without spaces"
              .formatted(ENVIRONMENT_VARIABLE, FILE_NAME));
    }
    this.secret = secret;
  }

  /**
   * Returns the token in {@value #ENVIRONMENT_VARIABLE}, else the one in the file {@code api-token}
   * of {@code dataDirectory}, which is generated with owner-only permissions if it is missing.
   */
  public static ApiToken loadOrCreate(Path dataDirectory) throws IOException {
    String secret = System.getenv(ENVIRONMENT_VARIABLE);
    if (secret != null) {
      return new ApiToken(secret);
    }
    Path file = dataDirectory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      generate().writeFile(dataDirectory);
    }
    return new ApiToken(Files.readString(file).strip());
  }

  public static ApiToken generate() {
    byte[] randomBytes = new byte[RANDOM_BYTE_COUNT];
    new SecureRandom().nextBytes(randomBytes);
    return new ApiToken(Base64.getUrlEncoder().withoutPadding().encodeToString(randomBytes));
  }

  /** Stores this token where {@link #loadOrCreate} finds it, and returns the file. */
  public Path writeFile(Path dataDirectory) throws IOException {
    Path file = dataDirectory.resolve(FILE_NAME);
    PrivateFiles.writeAtomically(file, secret.getBytes(UTF_8));
    return file;
  }

  public String getSecret() {
    return secret;
  }

  /** Checks an Authorization header, in a time that does not depend on the secret. */
  boolean acceptsHeader(@Nullable String header) {
    return header != null
        && header.regionMatches(true, 0, SCHEME_PREFIX, 0, SCHEME_PREFIX.length())
        && MessageDigest.isEqual(
            header.substring(SCHEME_PREFIX.length()).strip().getBytes(UTF_8),
            secret.getBytes(UTF_8));
  }
}
