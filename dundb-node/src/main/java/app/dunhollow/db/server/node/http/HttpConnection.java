package app.dunhollow.db.server.node.http;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.LimitExceededException;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the requests of one connection in order. Confined to the thread of its channel. */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

  /** The progress of the present request. */
  private enum State {
    /** Between requests. */
    IDLE,
    /** Waits for the {@link BodyBudget}. */
    RESERVING,
    /** Buffers the body. */
    RECEIVING,
    /** Passes the body to its running handler. */
    STREAMING,
    /** Waits for the response, or writes it. */
    RESPONDING,
    /** Skips the body of a refused request; a reset would hide the response from the client. */
    DISCARDING
  }

  /** One request and its resources. */
  private static final class Exchange {
    final HttpRequest head;
    final CompletableFuture<Void> finished = new CompletableFuture<>();
    RequestBody body = new RequestBody();
    @Nullable StreamedBody streamedBody;
    boolean awaitsContinue;
    long reservedBytes;
    boolean keepAlive;

    Exchange(HttpRequest head) {
      this.head = head;
      keepAlive = head.protocolVersion().isKeepAliveDefault() && HttpUtil.isKeepAlive(head);
    }
  }

  private final Channel channel;
  private final RequestHandler handler;
  private final BodyBudget budget;
  private final Queue<HttpObject> inbound = new ArrayDeque<>();
  private State state = State.IDLE;
  private @Nullable Exchange current;
  private boolean authenticated;

  HttpConnection(Channel channel, RequestHandler handler, BodyBudget budget) {
    this.channel = channel;
    this.handler = handler;
    this.budget = budget;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    inbound.add((HttpObject) message);
    processInbound();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    inbound.forEach(ReferenceCountUtil::release);
    inbound.clear();
    if (current != null) {
      budget.releaseBytes(takeReservation(current));
      if (current.streamedBody != null) {
        current.streamedBody.abort();
      }
      current.finished.complete(null);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    // An authenticated idle connection stays: closing it would race with the client's next write.
    boolean awaitsInput =
        state == State.RECEIVING
            || state == State.DISCARDING
            || (state == State.STREAMING && !isStreamFull())
            || !authenticated;
    if (event instanceof IdleStateEvent && awaitsInput) {
      ResponseWriter.closeChannel(channel);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Closing HTTP connection {}", channel, cause);
    ResponseWriter.closeChannel(channel);
  }

  private void processInbound() {
    while (!inbound.isEmpty()
        && channel.isActive()
        && state != State.RESERVING
        && !isStreamFull()
        && state != State.RESPONDING) {
      HttpObject message = inbound.remove();
      try {
        processMessage(message);
      } finally {
        ReferenceCountUtil.release(message);
      }
    }
    // Reading goes on during a long poll, so that a disconnect is noticed.
    channel.config().setAutoRead(inbound.isEmpty());
  }

  private boolean isStreamFull() {
    return state == State.STREAMING
        && requireNonNull(requireNonNull(current).streamedBody).isFull();
  }

  private void processMessage(HttpObject message) {
    if (message instanceof HttpRequest head) {
      current = new Exchange(head);
    }
    Exchange exchange = requireNonNull(current);
    if (message.decoderResult().isFailure() && state == State.STREAMING) {
      ResponseWriter.closeChannel(channel);
    } else if (message.decoderResult().isFailure()) {
      exchange.keepAlive = false;
      Exception failure =
          new InvalidRequestException("The request is not valid HTTP/1.1, or its head is too long");
      sendResponse(exchange, handler.createErrorResponse(failure), State.IDLE);
    } else if (message instanceof HttpContent content) {
      receiveContent(exchange, content);
    } else {
      receiveHead(exchange);
    }
  }

  private void receiveHead(Exchange exchange) {
    long declaredBytes = HttpUtil.getContentLength(exchange.head, 0L);
    boolean expectsContinue = HttpUtil.is100ContinueExpected(exchange.head);
    Response refusal = handler.authenticateRequest(exchange.head);
    authenticated = refusal == null;
    if (refusal == null && handler.streamsBody(exchange.head)) {
      exchange.awaitsContinue = expectsContinue;
      startStreaming(exchange);
      return;
    }
    if (refusal == null && declaredBytes > HttpServer.MAX_BODY_BYTES) {
      refusal = createSizeRefusal(declaredBytes);
    }
    if (refusal != null) {
      exchange.keepAlive &= !expectsContinue;
      sendResponse(exchange, refusal, expectsContinue ? State.IDLE : State.DISCARDING);
      return;
    }
    state = State.RECEIVING;
    if (expectsContinue) {
      sendContinue();
    }
  }

  private void sendContinue() {
    channel
        .writeAndFlush(
            new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE))
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  /** The handler can refuse the request before a client that expects 100 sends its body. */
  private void startStreaming(Exchange exchange) {
    state = State.STREAMING;
    Runnable resumeStreaming =
        () -> {
          if (exchange.awaitsContinue) {
            exchange.awaitsContinue = false;
            sendContinue();
          }
          processInbound();
        };
    StreamedBody body = new StreamedBody(() -> channel.eventLoop().execute(resumeStreaming));
    exchange.streamedBody = body;
    handler
        .handleRequest(exchange.head, body, exchange.finished)
        .exceptionally(handler::createErrorResponse)
        .thenAcceptAsync(
            response -> {
              exchange.keepAlive &= body.hasEnded() || !exchange.awaitsContinue;
              boolean discards = !body.hasEnded() && !exchange.awaitsContinue;
              sendResponse(exchange, response, discards ? State.DISCARDING : State.IDLE);
            },
            channel.eventLoop())
        .exceptionally(this::abortConnection);
  }

  private void receiveContent(Exchange exchange, HttpContent content) {
    boolean last = content instanceof LastHttpContent;
    if (state == State.DISCARDING) {
      if (last) {
        enterState(exchange, State.IDLE);
      }
      return;
    }
    if (state == State.STREAMING) {
      requireNonNull(exchange.streamedBody).appendContent(content.content(), last);
      state = last ? State.RESPONDING : state;
      return;
    }
    exchange.body.appendContent(content.content());
    long byteCount = exchange.body.getByteCount();
    if (byteCount > HttpServer.MAX_BODY_BYTES) {
      exchange.body = new RequestBody();
      budget.releaseBytes(takeReservation(exchange));
      sendResponse(exchange, createSizeRefusal(byteCount), last ? State.IDLE : State.DISCARDING);
    } else if (last) {
      dispatchRequest(exchange);
    } else if (byteCount > HttpServer.SMALL_BODY_BYTES && exchange.reservedBytes == 0) {
      reserveBody(exchange);
    }
  }

  /** Reserves the whole body at once, because partial reservations could deadlock. */
  private void reserveBody(Exchange exchange) {
    state = State.RESERVING;
    long byteCount = HttpUtil.getContentLength(exchange.head, (long) HttpServer.MAX_BODY_BYTES);
    Runnable resumeReceiving =
        () -> {
          if (channel.isActive()) {
            exchange.reservedBytes = byteCount;
            state = State.RECEIVING;
            processInbound();
          } else {
            budget.releaseBytes(byteCount);
          }
        };
    budget.reserveBytes(byteCount, () -> channel.eventLoop().execute(resumeReceiving));
  }

  private static long takeReservation(Exchange exchange) {
    long byteCount = exchange.reservedBytes;
    exchange.reservedBytes = 0;
    return byteCount;
  }

  private void dispatchRequest(Exchange exchange) {
    state = State.RESPONDING;
    // The handler holds the body's memory until it ends, even if the client disconnects.
    long reservedBytes = takeReservation(exchange);
    handler
        .handleRequest(exchange.head, exchange.body, exchange.finished)
        .exceptionally(handler::createErrorResponse)
        .whenComplete((response, failure) -> budget.releaseBytes(reservedBytes))
        .thenAcceptAsync(
            response -> sendResponse(exchange, response, State.IDLE), channel.eventLoop())
        .exceptionally(this::abortConnection);
  }

  private void sendResponse(Exchange exchange, Response response, State nextState) {
    state = State.RESPONDING;
    handler.addHeaders(exchange.head, response);
    if (response.stream != null) {
      exchange.finished.thenRun(response.stream::close).exceptionally(this::abortConnection);
    }
    Runnable onSent =
        () -> {
          exchange.finished.complete(null);
          enterState(exchange, nextState);
          processInbound();
        };
    // A separate task keeps pipelined requests from recursing.
    new ResponseWriter(channel, () -> channel.eventLoop().execute(onSent))
        .writeResponse(
            response, exchange.keepAlive, exchange.head.protocolVersion().isKeepAliveDefault());
  }

  private void enterState(Exchange exchange, State nextState) {
    state = nextState;
    if (nextState == State.IDLE && !exchange.keepAlive) {
      ResponseWriter.closeChannel(channel);
    }
  }

  private @Nullable Void abortConnection(Throwable failure) {
    if (channel.isActive()) {
      LOG.warn("Cannot send an HTTP response", failure);
      ResponseWriter.closeChannel(channel);
    }
    return null;
  }

  private Response createSizeRefusal(long byteCount) {
    return handler.createErrorResponse(
        new LimitExceededException(
            "Request body has at least "
                + byteCount
                + " bytes, limit "
                + HttpServer.MAX_BODY_BYTES));
  }
}
