package dev.braid.broker.access;

import static dev.braid.broker.access.Objections.defer;

import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Request;
import java.util.Objects;
import java.util.Optional;

/**
 * Holds the appends and the workers that another node passes on to this node's rules too, since
 * that node's may be old. So may this one's, so a refusal only tells the client to try again.
 */
final class ForwardedAuthorizer implements Authorizer {
  private final AccessControl access;
  private final String principal;
  private final Object from;

  /** Its last status, if it is a worker. */
  private Request.Status joined;

  // What these rules have been found to allow.
  private Rules rules;
  private int allowedTopic;
  private String allowedGroup;

  ForwardedAuthorizer(AccessControl access, String principal, Object from) {
    this.access = access;
    this.principal = principal;
    this.from = from;
  }

  @Override
  public Optional<Problem> check(Request request) {
    joined = request instanceof Request.Status status ? status : joined;
    if (request instanceof Request.Appends appends) {
      return judge(appends.first().topic(), null);
    } else if (request instanceof Request.Outputs outputs && joined != null) {
      return outputs.topics().stream()
          .flatMap(topic -> judge(topic, null).stream())
          .findFirst()
          .or(() -> judge(joined.topic(), joined.group()));
    }
    return joined == null ? Optional.empty() : judge(joined.topic(), joined.group());
  }

  /** The group is null for a producer. */
  private Optional<Problem> judge(int id, String group) {
    if (rules == access.rules() && id == allowedTopic && Objects.equals(group, allowedGroup)) {
      return Optional.empty();
    }
    String topic = access.metadata().topic(id).map(TopicInfo::name).orElse(null);
    if (topic == null) {
      // A deleted topic has its own answer, and so has a group that is unknown here.
      return id <= access.metadata().lastId() || group != null
          ? Optional.empty()
          : defer("this node has yet to hear of topic " + id);
    }
    if (group == null
        ? access.rules().allows(principal, Action.PRODUCE, topic)
        : access.rules().allowsJoining(principal, topic, group)) {
      rules = access.rules();
      allowedTopic = id;
      allowedGroup = group;
      return Optional.empty();
    }
    String why =
        "the nodes' rules differ: by those of node %d, %s may not %s topic #%d"
            .formatted(
                access.nodeId(), principal, group == null ? Action.PRODUCE : Action.CONSUME, id);
    access.audit().onRefused(principal, from, new Problem(Problem.Code.DENIED, why));
    return defer(why);
  }
}
