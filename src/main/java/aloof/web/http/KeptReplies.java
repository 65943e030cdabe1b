package aloof.web.http;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.UncheckedExecutionException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;

/** Answers that are encoded and compressed once, however many people ask for them. */
public final class KeptReplies<K> {
  /** Room for a list of the largest size, and for hundreds of the usual one. */
  private static final long BYTES = 24 << 20;

  private final Cache<K, Reply> replies;

  public KeptReplies(Duration life) {
    replies =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(BYTES)
            .weigher((K _, Reply reply) -> reply.body().length)
            .expireAfterAccess(life)
            .build();
  }

  /** The key must name everything that the answer depends on. */
  public Reply get(K key, Supplier<Record> answer) {
    try {
      return replies.get(key, () -> Reply.json(answer.get()).compressed());
    } catch (ExecutionException | UncheckedExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }
}
