package dev.dockslip.protocol.message;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.util.List;

/** The encoding of the requests about a producer's used positions, and of their response. */
final class PositionFormats {
  static final List<MessageFormat<?>> ALL =
      List.of(
          new MessageFormat<>(
              56,
              Request.ListUsedPositions.class,
              (request, writer) ->
                  writer
                      .writeVarint(request.partition())
                      .writeString(request.producer())
                      .writeVarint(request.firstPosition()),
              reader ->
                  new Request.ListUsedPositions(
                      reader.readVarintAsInt(), reader.readString(), reader.readVarint())),
          new MessageFormat<>(
              57,
              Request.CompareInputs.class,
              (request, writer) ->
                  writer
                      .writeVarint(request.partition())
                      .writeString(request.producer())
                      .writeList(request.inputs(), PositionFormats::writeInput),
              reader ->
                  new Request.CompareInputs(
                      reader.readVarintAsInt(),
                      reader.readString(),
                      reader.readList(PositionFormats::readInput))),
          new MessageFormat<>(
              176,
              Response.Positions.class,
              (response, writer) ->
                  writer.writeList(
                      response.positions(), (position, target) -> target.writeVarint(position)),
              reader -> new Response.Positions(reader.readList(ByteReader::readVarint))));

  private PositionFormats() {}

  private static void writeInput(Request.ComparedInput input, ByteWriter writer) {
    writer
        .writeVarint(input.position())
        .writeString(input.keyType())
        .writeString(input.key())
        .writeBytes(input.payload());
  }

  private static Request.ComparedInput readInput(ByteReader reader) {
    return new Request.ComparedInput(
        reader.readVarint(), reader.readString(), reader.readString(), reader.readBytes());
  }
}
