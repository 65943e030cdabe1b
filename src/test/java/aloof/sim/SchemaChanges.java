package aloof.sim;

import aloof.model.Schema;
import aloof.model.Schema.Feature;
import aloof.proto.BankPolicy;
import aloof.proto.ChangeSettings;
import aloof.proto.PolicyEdit;
import aloof.sim.World.Site;
import java.util.ArrayList;
import java.util.List;

/**
 * The operator announcing schemas, each with some of the founding features in any order and with
 * other scales, and the auditors agreeing by policy. Clients know every feature of their records,
 * whichever they load, so the referee can score any snapshot.
 */
final class SchemaChanges {
  private final Simulation sim;
  private final World world;
  private final Analyst analyst;

  SchemaChanges(World world, Analyst analyst) {
    this.sim = world.sim;
    this.world = world;
    this.analyst = analyst;
  }

  /** Of a record's values of the founding features, those that a schema has. */
  static double[] select(double[] values, Schema founding, Schema schema) {
    List<String> names = founding.names();
    return schema.names().stream().mapToDouble(name -> values[names.indexOf(name)]).toArray();
  }

  void act() {
    if (sim.chance(0.3)) {
      announce();
    } else {
      agree();
    }
  }

  /** The auditors try several times, since they may pick a gateway that is down. */
  void putInForce(Schema schema) {
    announce(schema);
    for (int attempt = 0; attempt < 5; attempt++) {
      agree();
    }
  }

  private void agree() {
    var edit = PolicyEdit.newBuilder().setSet(BankPolicy.newBuilder().setAnySchema(true));
    for (Site site : world.sites) {
      long key = sim.random().nextLong();
      var _ =
          analyst.atAGateway(
              site,
              gateway -> {
                gateway.privacy().edit(edit.clone().setKey(key).build(), "auditor");
                site.takesAnySchemaSince = Math.min(site.takesAnySchemaSince, sim.nanos());
                return true;
              });
    }
  }

  private void announce() {
    List<Feature> features = new ArrayList<>();
    for (Feature feature : world.plan.schema().features()) {
      if (features.isEmpty() || sim.chance(0.8)) {
        features.add(
            sim.random().nextInt(features.size() + 1),
            new Feature(feature.name(), feature.scale() * sim.pick(List.of(1.0, 1.0, 0.5, 3.0))));
      }
    }
    announce(new Schema(features, world.plan.schema().textIds()));
  }

  private void announce(Schema schema) {
    var change =
        ChangeSettings.newBuilder()
            .setKey(analyst.client().newKey())
            .setSchema(schema.toMessage())
            .build();
    analyst.persist(() -> analyst.client().change(change));
  }
}
