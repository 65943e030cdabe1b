package aloof.solve;

import aloof.proto.Question;
import aloof.synthetic.Generator;
import aloof.synthetic.Workload;
import aloof.task.ThreadScheduler;
import java.util.Arrays;

/**
 * Finds the cap that a run needs, and then runs it under multiples of that cap. Arguments:
 * workload, banks, records, then the multiples. Properties: seed, top, neighbors and uneven.
 */
public final class ForecastTrial {
  private ForecastTrial() {}

  public static void main(String[] args) {
    int banks = Integer.parseInt(args[1]);
    long records = Long.parseLong(args[2]);
    var consortium = new MemoryConsortium(Generator.SCHEMA, banks, 1, new ThreadScheduler(1));
    consortium.generate(
        new Generator(
            Workload.named(args[0]),
            Long.getLong("seed", 1),
            records,
            banks,
            Boolean.getBoolean("uneven")));
    var question =
        Question.newBuilder()
            .setTop(Integer.getInteger("top", 1000))
            .setNeighbors(Integer.getInteger("neighbors", 50))
            .setCold(true);
    consortium.cap = Long.MAX_VALUE;
    SolverProfile.time("no cap", consortium, question, records);
    int need = consortium.mostDisclosed();
    for (String multiple : Arrays.copyOfRange(args, 3, args.length)) {
      consortium.cap = (long) Math.ceil(need * Double.parseDouble(multiple));
      SolverProfile.time(multiple + " x " + need, consortium, question, records);
    }
  }
}
