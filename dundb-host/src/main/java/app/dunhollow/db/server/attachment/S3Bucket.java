package app.dunhollow.db.server.attachment;

import app.dunhollow.db.core.runtime.DaemonThreads;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.StorageException;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.InputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.async.AsyncRequestBody;
import software.amazon.awssdk.core.async.AsyncResponseTransformer;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.nio.netty.NettyNioAsyncHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.services.s3.S3AsyncClient;
import software.amazon.awssdk.services.s3.S3AsyncClientBuilder;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * A prefix of an S3-compatible bucket. It repeats no request, because its callers retry with their
 * own delays. The client is asynchronous since only that one can time out a stalled upload.
 */
public final class S3Bucket implements ObjectBucket {
  private static final Pattern LOCATION = Pattern.compile("s3://([A-Za-z0-9._-]+)(?:/(.*?)/*)?");
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(8);
  private static final int MAX_CONNECTION_COUNT = 256;

  private final String bucket;
  private final String keyPrefix;
  private final S3AsyncClient client;
  private final ExecutorService uploadThreads =
      Executors.newCachedThreadPool(DaemonThreads.createFactory("dundb-s3-upload"));

  /**
   * Finds the credentials and the region as the AWS command line does, and sends no request.
   *
   * @param location {@code s3://BUCKET/PREFIX}
   * @param endpoint the URL of a server other than Amazon's
   */
  public S3Bucket(String location, @Nullable String endpoint) {
    this(location, endpoint, DefaultCredentialsProvider.builder().build());
  }

  S3Bucket(String location, @Nullable String endpoint, AwsCredentialsProvider credentials) {
    Matcher parts = LOCATION.matcher(location);
    if (!parts.matches()) {
      throw new InvalidRequestException(
          "The attachment store is " + location + ", expected s3://BUCKET/PREFIX");
    }
    bucket = parts.group(1);
    keyPrefix = parts.group(2) == null || parts.group(2).isEmpty() ? "" : parts.group(2) + "/";
    S3AsyncClientBuilder builder =
        S3AsyncClient.builder()
            .credentialsProvider(credentials)
            .overrideConfiguration(options -> options.retryStrategy(AwsRetryStrategy.doNotRetry()))
            .httpClientBuilder(
                NettyNioAsyncHttpClient.builder()
                    .maxConcurrency(MAX_CONNECTION_COUNT)
                    .connectionTimeout(CONNECT_TIMEOUT)
                    .readTimeout(STALL_TIMEOUT)
                    .writeTimeout(STALL_TIMEOUT));
    if (endpoint != null) {
      // Other servers need no region, and many lack trailing checksums and virtual host names.
      builder
          .endpointOverride(parseEndpoint(endpoint))
          .region(
              new AwsRegionProviderChain(
                      new SystemSettingsRegionProvider(),
                      new AwsProfileRegionProvider(),
                      () -> Region.US_EAST_1)
                  .getRegion())
          .forcePathStyle(true)
          .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
          .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
    }
    try {
      client = builder.build();
    } catch (SdkException e) {
      throw new InvalidRequestException("Cannot use " + location + ": " + e.getMessage());
    }
  }

  @Override
  public void putObject(String key, long byteCount, Supplier<InputStream> content) {
    awaitResponse(
        key,
        client.putObject(
            request -> request.bucket(bucket).key(keyPrefix + key).contentLength(byteCount),
            AsyncRequestBody.fromInputStream(content.get(), byteCount, uploadThreads)));
  }

  @Override
  public @Nullable ByteString readRange(String key, long offset, int length) {
    String range = "bytes=" + offset + "-" + (offset + length - 1);
    try {
      ResponseBytes<GetObjectResponse> response =
          awaitResponse(
              key,
              client.getObject(
                  request -> request.bucket(bucket).key(keyPrefix + key).range(range),
                  AsyncResponseTransformer.toBytes()));
      return UnsafeByteOperations.unsafeWrap(response.asByteArrayUnsafe());
    } catch (StorageException e) {
      // A missing bucket is a failure: its objects must not count as lost.
      if (hasErrorCode(e, "NoSuchKey")) {
        return null;
      } else if (hasErrorCode(e, "InvalidRange")) {
        return ByteString.EMPTY;
      }
      throw e;
    }
  }

  @Override
  public boolean hasObject(String key) {
    // The answer to HEAD has no body, so it cannot tell a missing key from a missing bucket.
    return readRange(key, 0, 1) != null;
  }

  @Override
  public List<String> listKeys(String prefix) {
    List<String> keys = new ArrayList<>();
    awaitResponse(
        prefix,
        client
            .listObjectsV2Paginator(request -> request.bucket(bucket).prefix(keyPrefix + prefix))
            .contents()
            .subscribe(object -> keys.add(object.key().substring(keyPrefix.length()))));
    return keys;
  }

  @Override
  public void deleteObject(String key) {
    awaitResponse(key, client.deleteObject(request -> request.bucket(bucket).key(keyPrefix + key)));
  }

  @Override
  public void close() {
    client.close();
    uploadThreads.shutdownNow();
  }

  private <T> T awaitResponse(String key, CompletableFuture<T> response) {
    try {
      return response.join();
    } catch (CompletionException e) {
      throw StorageException.forFailure(
          "A request for s3://" + bucket + "/" + keyPrefix + key + " failed: " + e.getMessage(),
          e.getCause());
    }
  }

  private static boolean hasErrorCode(StorageException failure, String code) {
    return failure.getCause() instanceof S3Exception cause
        && code.equals(cause.awsErrorDetails().errorCode());
  }

  private static URI parseEndpoint(String endpoint) {
    String message = "The S3 endpoint is " + endpoint + ", expected an http or https URL";
    try {
      URI uri = new URI(endpoint);
      if (uri.getHost() == null
          || !List.of("http", "https").contains(String.valueOf(uri.getScheme()))) {
        throw new InvalidRequestException(message);
      }
      return uri;
    } catch (URISyntaxException e) {
      throw new InvalidRequestException(message);
    }
  }
}
