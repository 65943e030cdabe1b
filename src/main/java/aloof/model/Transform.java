package aloof.model;

import aloof.proto.TransformMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What is done to a stored value before it is scaled, in this order and in float64. An empty value
 * is stored as NaN.
 *
 * @param missing stands in for an empty value. Without it, no value may be empty
 * @param clip the lowest and the highest value
 * @param log whether to take the {@link #signedLog}
 */
public record Transform(@Nullable Double missing, @Nullable List<Double> clip, boolean log) {
  public static final Transform NONE = new Transform(null, null, false);

  public Transform {
    clip = clip == null ? null : List.copyOf(clip);
  }

  /** The same bits on every processor, which {@link Math#log1p} doesn't promise. */
  public static double signedLog(double value) {
    return Math.copySign(StrictMath.log1p(Math.abs(value)), value);
  }

  public boolean allowsEmpty() {
    return missing != null;
  }

  /** NaN if there is none. */
  public double standIn() {
    return missing == null ? Double.NaN : missing;
  }

  public double low() {
    return clip == null ? Double.NEGATIVE_INFINITY : clip.getFirst();
  }

  public double high() {
    return clip == null ? Double.POSITIVE_INFINITY : clip.getLast();
  }

  public Transform withMissing(@Nullable Double standIn) {
    return new Transform(standIn, clip, log);
  }

  /**
   * It never puts a larger value below a smaller one. NaN for an empty value that has no stand-in.
   */
  public double apply(double stored) {
    double clipped = Math.clamp(Double.isNaN(stored) ? standIn() : stored, low(), high());
    return log ? signedLog(clipped) : clipped;
  }

  void check(String feature) {
    if (missing != null && !Double.isFinite(missing)) {
      throw new Refusal("'missing' of '" + feature + "' must be a number.");
    }
    if (clip != null
        && !(clip.size() == 2 && clip.stream().allMatch(Double::isFinite) && low() < high())) {
      throw new Refusal("The clip of '" + feature + "' must be two numbers, the lower one first.");
    }
  }

  TransformMessage toMessage(int feature) {
    var message = TransformMessage.newBuilder().setFeature(feature).setLog(log);
    if (missing != null) {
      message.setMissing(missing);
    }
    return message.addAllClip(clip == null ? List.of() : clip).build();
  }

  static Transform from(TransformMessage message) {
    return new Transform(
        message.hasMissing() ? message.getMissing() : null,
        message.getClipCount() == 0 ? null : message.getClipList(),
        message.getLog());
  }
}
