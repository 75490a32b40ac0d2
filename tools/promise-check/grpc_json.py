"""Converts between Protocol Buffers messages and their JSON form, by options.proto and "JSON" in docs/api.md."""

import functools
import re
from datetime import UTC, datetime, timedelta
from typing import Any

from google.protobuf.descriptor import EnumDescriptor, FieldDescriptor
from google.protobuf.message import Message

from views import parse_millis
from wire import decode_protobuf, encode_base64

JSON_FORM_OPTION = 51000
TIME, DURATION, INLINE, ALWAYS = 1, 2, 3, 4


@functools.cache
def get_json_layout(field: FieldDescriptor) -> tuple[str, int]:
    """Returns the JSON name and the JsonForm of `field`."""
    form = decode_protobuf(field.GetOptions().SerializeToString()).get(JSON_FORM_OPTION, 0)
    return field.name.removesuffix("_millis") if form in (TIME, DURATION) else field.name, form


@functools.cache
def get_enum_prefix(enum: EnumDescriptor) -> str:
    return re.sub("(?<=.)(?=[A-Z])", "_", enum.name).upper() + "_"


def convert_value(field: FieldDescriptor, form: int, value: Any) -> Any:
    if form == TIME:
        instant = datetime.fromtimestamp(0, UTC) + timedelta(milliseconds=value)
        return instant.isoformat(timespec="milliseconds" if value % 1000 else "seconds").replace("+00:00", "Z")
    if form == DURATION:
        return f"PT{value / 1000:g}S"
    if field.message_type:
        return convert_to_json(value)
    if field.enum_type:
        return field.enum_type.values_by_number[value].name.removeprefix(get_enum_prefix(field.enum_type))
    return encode_base64(value) if isinstance(value, bytes) else value


def convert_to_json(message: Message) -> dict:
    present_fields, result = {field for field, _ in message.ListFields()}, {}
    for field in message.DESCRIPTOR.fields:
        name, form = get_json_layout(field)
        if form == INLINE:
            result |= convert_to_json(getattr(message, field.name))
        elif field in present_fields or form == ALWAYS:
            value, convert = getattr(message, field.name), functools.partial(convert_value, field, form)
            result[name] = list(map(convert, value)) if field.is_repeated else convert(value)
    return result


def merge_json(message: Message, values: dict) -> None:
    """Sets the fields of `message` from `values`, whose durations must have the form PTnS."""
    message.SetInParent()
    for field in message.DESCRIPTOR.fields:
        name, form = get_json_layout(field)
        value = values if form == INLINE else values.get(name)
        if value is None:
            continue
        if field.is_repeated and field.message_type:
            for element in value:
                merge_json(getattr(message, field.name).add(), element)
        elif field.is_repeated:
            getattr(message, field.name).extend(value)
        elif field.message_type:
            merge_json(getattr(message, field.name), value)
        elif form in (TIME, DURATION):
            setattr(message, field.name, parse_millis(value) if form == TIME else round(1000 * float(value[2:-1])))
        else:
            setattr(message, field.name, get_enum_prefix(field.enum_type) + value if field.enum_type else value)
