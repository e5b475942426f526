//! The page of HTTP: the operations and schemas of two OpenAPI documents.

use serde_json::Value;

use super::markdown::{heading, link, one_line, paragraph, table};

pub fn page(gateway: &str, node: &str) -> String {
    let parse = |server, json| Document { server, root: serde_json::from_str(json).unwrap() };
    parse("gateway", gateway).section("A gateway")
        + &parse("node", node).section("A validator or mirror")
}

struct Document {
    /// Ends each heading, since both documents have paths and schemas of the same names.
    server: &'static str,
    root: Value,
}

impl Document {
    fn section(&self, title: &str) -> String {
        let mut paths: Vec<_> = members(&self.root["paths"]).collect();
        paths.sort_by_key(|(path, _)| (!path.starts_with("/v1/"), *path));
        let (mut index, mut operations) = (Vec::new(), String::new());
        for (path, methods) in paths {
            for (method, operation) in members(methods) {
                let name = format!("`{} {path}`", method.to_uppercase());
                let summary = text(&operation["summary"]);
                index.push([link(&name, &self.title(&name)), summary]);
                operations += &(heading(3, &self.title(&name)) + &self.operation(operation));
            }
        }
        let schemas = members(&self.root["components"]["schemas"]).map(|(name, schema)| {
            heading(3, &self.title(name))
                + &paragraph(&text(&schema["description"]))
                + &self.schema(schema)
        });
        heading(2, title)
            + &paragraph(&text(&self.root["info"]["description"]))
            + &table(["request", "purpose"], index)
            + &operations
            + &schemas.collect::<String>()
    }

    fn title(&self, name: &str) -> String {
        format!("{name} at a {}", self.server)
    }

    fn operation(&self, operation: &Value) -> String {
        let parameters = items(&operation["parameters"]).map(|it| {
            let place = required(text(&it["in"]), it["required"] == true);
            [code(&it["name"]), place, self.kind(&it["schema"]), text(&it["description"])]
        });
        let body = operation.get("requestBody").map(|it| {
            let place = required("body".into(), it["required"] == true);
            [String::new(), place, self.content(it), text(&it["description"])]
        });
        let responses = members(&operation["responses"]).map(|(status, response)| {
            let response = self.resolve(response);
            let headers = members(&response["headers"]).map(|(name, _)| format!(", `{name}`"));
            let parts = self.content(response) + &headers.collect::<String>();
            [status.replace("default", "other"), parts, text(&response["description"])]
        });
        paragraph(&text(&operation["description"]))
            + &table(["name", "in", "type", "meaning"], parameters.chain(body))
            + &table(["status", "body and headers", "meaning"], responses)
    }

    fn schema(&self, schema: &Value) -> String {
        let parts = items(&schema["allOf"]).chain([schema]).map(|it| self.resolve(it));
        let fields = parts.flat_map(|part| {
            members(&part["properties"]).map(move |(name, field)| {
                let is_required = items(&part["required"]).any(|it| it == name);
                let meaning = text(&self.resolve(field)["description"]);
                [format!("`{name}`"), required(self.kind(field), is_required), meaning]
            })
        });
        let fields = table(["field", "type", "meaning"], fields);
        if fields.is_empty() { paragraph(&format!("Type: {}.", self.kind(schema))) } else { fields }
    }

    /// The media types of a request's or a response's body.
    fn content(&self, body: &Value) -> String {
        let kinds = members(&body["content"]).map(|(media, it)| match it["schema"].get("$ref") {
            Some(_) => self.kind(&it["schema"]),
            None => format!("`{media}`"),
        });
        kinds.collect::<Vec<_>>().join(" or ")
    }

    fn kind(&self, schema: &Value) -> String {
        if let Some(pointer) = schema["$ref"].as_str() {
            let name = pointer.rsplit('/').next().unwrap();
            return link(name, &self.title(name));
        }
        let kind = if let Some(item) = schema.get("items") {
            format!("array of {}", self.kind(item))
        } else if let Some(values) = schema.get("enum") {
            items(values).map(code).collect::<Vec<_>>().join(" or ")
        } else {
            text(schema.get("format").unwrap_or(&schema["type"])).replace("byte", "base64")
        };
        schema.get("default").map_or(kind.clone(), |it| format!("{kind}, by default {}", code(it)))
    }

    fn resolve<'a>(&'a self, part: &'a Value) -> &'a Value {
        part["$ref"].as_str().map_or(part, |pointer| self.root.pointer(&pointer[1..]).unwrap())
    }
}

fn required(what: String, is_required: bool) -> String {
    if is_required { what + ", required" } else { what }
}

fn members(object: &Value) -> impl Iterator<Item = (&String, &Value)> {
    object.as_object().into_iter().flatten()
}

fn items(array: &Value) -> impl Iterator<Item = &Value> {
    array.as_array().into_iter().flatten()
}

fn text(value: &Value) -> String {
    match value {
        Value::Null => String::new(),
        Value::String(text) => one_line(text),
        other => other.to_string(),
    }
}

fn code(value: &Value) -> String {
    format!("`{}`", text(value))
}
