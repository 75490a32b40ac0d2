package dev.troth.core.view;

import com.google.protobuf.ByteString;
import dev.troth.proto.Event;

/** An event with its stored bytes and its leaf hash in the block's {@code events_root}. */
public record LoggedEvent(Event event, ByteString bytes, ByteString leafHash) {}
