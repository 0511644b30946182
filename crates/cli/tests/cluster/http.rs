//! Plain HTTP calls, through a client that is not ours. Every answer is checked against the OpenAPI description.

use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};
use serde_json::{Value, json};
use std::{
    io::{Read, Write},
    net::{Shutdown, TcpStream},
    sync::LazyLock,
    time::Duration,
};
use ureq::http::{HeaderMap, Request};

pub static SPEC: LazyLock<Value> =
    LazyLock::new(|| serde_json::from_str(include_str!("../../../http/assets/openapi.json")).unwrap());

#[derive(Clone, Copy)]
pub struct Node {
    pub port: u16,
}

#[derive(Debug)]
pub struct Answer {
    pub status: u16,
    headers: HeaderMap,
    pub body: Vec<u8>,
}

impl Answer {
    pub fn header(&self, name: &str) -> &str {
        self.headers.get(name).map_or("", |text| text.to_str().unwrap())
    }

    pub fn text(&self) -> &str {
        str::from_utf8(&self.body).unwrap()
    }

    pub fn json(&self) -> Value {
        serde_json::from_slice(&self.body).unwrap()
    }

    pub fn lines(&self) -> Vec<Value> {
        self.text().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }
}

pub fn kv(key: &str) -> String {
    format!("/v1/kv/{}", oncekv_api::encode(key))
}

fn with_headers<'a, A: S3Action<'a>>(mut action: A, headers: &[(&'a str, &'a str)]) -> A {
    headers.iter().for_each(|&(name, text)| action.headers_mut().insert(name, text));
    action
}

impl Node {
    /// The S3 key of a cluster that asks for no credentials.
    pub const OPEN: (&str, &str) = ("oncekv", "oncekv");

    pub fn send(&self, method: &str, path: &str, headers: &[(&str, &str)], body: &[u8]) -> Answer {
        let answer = exchange(self.port, method, path, headers, body);
        check_described(method, path, &answer);
        answer
    }

    pub fn s3_port(&self) -> u16 {
        self.port + 1000
    }

    /// The path with a query that signs it, and these headers, with an id and a secret.
    pub fn presign(&self, key: (&str, &str), method: &str, path: &str, headers: &[(&str, &str)]) -> String {
        let (endpoint, day) = (format!("http://127.0.0.1:{}", self.s3_port()), Duration::from_secs(86_400));
        let (name, object) = path[1..].split_once('/').unwrap_or((&path[1..], ""));
        let bucket = Bucket::new(endpoint.parse().unwrap(), UrlStyle::Path, name.to_owned(), "us-east-1").unwrap();
        let credentials = Credentials::new(key.0, key.1);
        let url = match method {
            "GET" => with_headers(bucket.get_object(Some(&credentials), object), headers).sign(day),
            "HEAD" => with_headers(bucket.head_object(Some(&credentials), object), headers).sign(day),
            "ATTRIBUTES" => {
                let mut get = bucket.get_object(Some(&credentials), object);
                get.query_mut().insert("attributes", "");
                with_headers(get, headers).sign(day)
            }
            "LIST" => bucket.list_objects_v2(Some(&credentials)).sign(day),
            "DELETE" if object.is_empty() => bucket.delete_bucket(&credentials).sign(day),
            "DELETE" => bucket.delete_object(Some(&credentials), object).sign(day),
            "PUT" if object.is_empty() => bucket.create_bucket(&credentials).sign(day),
            "PUT" => with_headers(bucket.put_object(Some(&credentials), object), headers).sign(day),
            "POST" => bucket
                .delete_objects(Some(&credentials), std::iter::empty::<&rusty_s3::actions::ObjectIdentifier>())
                .sign(day),
            _ => panic!("{method} is not signed here"),
        };
        url.as_str()[endpoint.len()..].into()
    }

    pub fn s3(&self, key: (&str, &str), method: &str, path: &str, headers: &[(&str, &str)], body: &[u8]) -> Answer {
        let path = self.presign(key, method, path, headers);
        exchange(
            self.s3_port(),
            if ["LIST", "ATTRIBUTES"].contains(&method) { "GET" } else { method },
            &path,
            headers,
            body,
        )
    }

    /// Gives a function that puts the upload's first part, and returns the status.
    pub fn begin_upload(self, bucket: &str, object: &str) -> impl Fn(&[u8]) -> u16 + use<> {
        let (endpoint, day) = (format!("http://127.0.0.1:{}", self.s3_port()), Duration::from_secs(86_400));
        let bucket = Bucket::new(endpoint.parse().unwrap(), UrlStyle::Path, bucket.to_owned(), "us-east-1").unwrap();
        let (key, object) = (Credentials::new(Self::OPEN.0, Self::OPEN.1), object.to_owned());
        let send =
            move |method, url: &str, body: &[u8]| exchange(self.s3_port(), method, &url[endpoint.len()..], &[], body);
        let begun = send("POST", bucket.create_multipart_upload(Some(&key), &object).sign(day).as_str(), b"");
        let begun = rusty_s3::actions::CreateMultipartUpload::parse_response(begun.text()).unwrap();
        move |body| {
            send("PUT", bucket.upload_part(Some(&key), &object, 1, begun.upload_id()).sign(day).as_str(), body).status
        }
    }

    pub fn get(&self, path: &str) -> Answer {
        self.send("GET", path, &[], b"")
    }

    /// Returns the `ETag`.
    #[track_caller]
    pub fn put(&self, key: &str, value: impl AsRef<[u8]>) -> String {
        let answer = self.send("PUT", &kv(key), &[], value.as_ref());
        assert_eq!(answer.status, 200, "{}", answer.text());
        answer.header("etag").into()
    }

    /// Sends these bytes and nothing more, and returns the status of the answer.
    pub fn raw(&self, request: impl AsRef<[u8]>) -> u16 {
        let (mut socket, mut answer) = (TcpStream::connect(("127.0.0.1", self.port)).unwrap(), String::new());
        socket.write_all(request.as_ref()).unwrap();
        socket.shutdown(Shutdown::Write).unwrap();
        socket.read_to_string(&mut answer).unwrap();
        answer[9..12].parse().unwrap()
    }
}

/// The answer is not checked against the description.
pub fn exchange(port: u16, method: &str, path: &str, headers: &[(&str, &str)], body: &[u8]) -> Answer {
    let request = Request::builder().method(method).uri(format!("http://127.0.0.1:{port}{path}"));
    let request = headers.iter().fold(request, |request, (name, text)| request.header(*name, *text));
    let agent = ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build().new_agent();
    let response = match method {
        "PUT" | "POST" | "PATCH" => agent.run(request.body(body).unwrap()),
        _ => agent.run(request.body(()).unwrap()),
    };
    let (head, mut body) = response.unwrap().into_parts();
    Answer { status: head.status.as_u16(), headers: head.headers, body: body.with_config().read_to_vec().unwrap() }
}

fn resolve(value: &Value) -> &Value {
    value["$ref"].as_str().map_or(value, |name| SPEC.pointer(&name[1..]).unwrap())
}

fn check_described(method: &str, path: &str, answer: &Answer) {
    let path = path.split('?').next().unwrap();
    let fits = |template: &str| template.split_once('{').map_or(template == path, |(fixed, _)| path.starts_with(fixed));
    let item = SPEC["paths"].as_object().unwrap().iter().find(|(template, _)| fits(template));
    let Some(operation) = item.and_then(|(_, item)| item.get(method.to_lowercase())) else {
        return assert!(
            !path.starts_with("/v1/") || [404, 405].contains(&answer.status),
            "{method} {path} is not described"
        );
    };
    let response = resolve(&operation["responses"][answer.status.to_string()]);
    assert!(response.is_object(), "{method} {path} gave {}, which is not described", answer.status);
    for (name, header) in response["headers"].as_object().into_iter().flatten() {
        assert!(header["required"] != true || answer.headers.contains_key(name), "{method} {path} lacks {name}");
    }
    let content = &response["content"][answer.header("content-type")];
    if let Some(schema) = content.get("schema").or(content.get("x-line-schema")) {
        let validator =
            jsonschema::validator_for(&json!({ "allOf": [schema], "components": SPEC["components"] })).unwrap();
        answer.lines().iter().for_each(|line| validator.validate(line).unwrap());
    }
}
