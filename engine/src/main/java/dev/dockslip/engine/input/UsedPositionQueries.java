package dev.dockslip.engine.input;

import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.protocol.message.Input;
import dev.dockslip.protocol.message.InputResult;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.List;

/**
 * Tells a named producer which positions its earlier instances have used on this partition. Its
 * opening has written all of their checksums to rows.
 */
public record UsedPositionQueries(LeaderContext context) {
  public Response.Positions listPositions(Request.ListUsedPositions request, Session session) {
    ProducerRow producer = readProducer(request.producer(), session);
    return new Response.Positions(
        producer.checksumRanges == null
            ? List.of()
            : new InputChecksumRows(context.journal())
                .listPositions(producer, request.firstPosition(), context.limits().pageRowCount()));
  }

  public Response.Positions findConflicts(Request.CompareInputs request, Session session) {
    ProducerRow producer = readProducer(request.producer(), session);
    if (producer.checksumRanges == null) {
      return new Response.Positions(List.of());
    }
    InputChecksumRows checksums = new InputChecksumRows(context.journal());
    return new Response.Positions(
        request.inputs().stream()
            .map(
                input -> new Input(input.position(), input.keyType(), input.key(), input.payload()))
            .filter(input -> checksums.compareInput(producer, input) == InputResult.Status.CONFLICT)
            .map(Input::position)
            .toList());
  }

  private ProducerRow readProducer(String name, Session session) {
    String id = ProducerRow.createId(name, session);
    return new ProducerRow(
        id, context.journal().get(ProducerTable.createProducerKey(id)), /* maxDetailBytes= */ 0);
  }
}
