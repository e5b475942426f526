//! The page of gRPC: the services, messages and enums of the protos, with their comments.

use protox::prost_reflect::{FieldDescriptor, FileDescriptor, Kind};

use super::markdown::{heading, link, one_line, paragraph, table};

const FILES: [(&str, &str); 2] = [
    ("A gateway", "tidelog/gateway/v1/gateway.proto"),
    ("A validator or mirror", "tidelog/v1/tidelog.proto"),
];

pub fn page() -> String {
    let mut compiler =
        protox::Compiler::new([concat!(env!("CARGO_MANIFEST_DIR"), "/../../proto")]).unwrap();
    compiler.include_source_info(true).open_files(FILES.map(|(_, path)| path)).unwrap();
    let pool = compiler.descriptor_pool();
    let section =
        |(title, path)| heading(2, title) + &section(&pool.get_file_by_name(path).unwrap());
    FILES.map(section).concat()
}

fn section(file: &FileDescriptor) -> String {
    let locations = &file.file_descriptor_proto().source_code_info.as_ref().unwrap().location;
    let comment = |path: &[i32]| {
        one_line(locations.iter().find(|it| it.path == path).map_or("", |it| it.leading_comments()))
    };
    let opening = |name, path| heading(3, name) + &paragraph(&comment(path));

    // A file opens with the comment on its field 12, `syntax`.
    let mut text = paragraph(&comment(&[12]));
    let pool = file.parent_pool();
    let services: Vec<_> = file.services().collect();
    let messages = pool.all_messages().filter(|it| it.parent_file() == *file && !it.is_map_entry());
    let messages: Vec<_> = messages.collect();
    let enums: Vec<_> = pool.all_enums().filter(|it| it.parent_file() == *file).collect();

    for service in &services {
        let side = |is_stream, message| {
            format!("{}{}", if is_stream { "stream of " } else { "" }, kind(Kind::Message(message)))
        };
        let rows = service.methods().map(|it| {
            let request = side(it.is_client_streaming(), it.input());
            let response = side(it.is_server_streaming(), it.output());
            [format!("`{}`", it.name()), request, response, comment(it.path())]
        });
        text += &opening(service.full_name(), service.path());
        text += &table(["method", "request", "response", "meaning"], rows);
    }
    for message in &messages {
        let rows = message.fields().map(|it| {
            [format!("`{}`", it.name()), it.number().to_string(), shape(&it), comment(it.path())]
        });
        text += &opening(message.full_name(), message.path());
        text += &table(["field", "number", "type", "meaning"], rows);
    }
    for choices in &enums {
        let rows = choices
            .values()
            .map(|it| [format!("`{}`", it.name()), it.number().to_string(), comment(it.path())]);
        text += &opening(choices.full_name(), choices.path());
        text += &table(["value", "number", "meaning"], rows);
    }
    text
}

fn shape(field: &FieldDescriptor) -> String {
    if let (Kind::Message(entry), true) = (field.kind(), field.is_map()) {
        let [key, value] =
            [entry.map_entry_key_field(), entry.map_entry_value_field()].map(|it| kind(it.kind()));
        return format!("map from {key} to {value}");
    }
    let kind = kind(field.kind());
    match field.containing_oneof() {
        Some(_) if field.field_descriptor_proto().proto3_optional() => format!("optional {kind}"),
        Some(group) => format!("{kind}, in the oneof `{}`", group.name()),
        None if field.is_list() => format!("repeated {kind}"),
        None => kind,
    }
}

fn kind(kind: Kind) -> String {
    match kind {
        Kind::Message(it) => link(it.name(), it.full_name()),
        Kind::Enum(it) => link(it.name(), it.full_name()),
        scalar => format!("{scalar:?}"),
    }
}
