//! S3's versioning. An id names one version for good, `null` passes only to a new one, and no other version is destroyed.
//! Each version keeps its own tags.

use super::{
    PREFIX,
    client::{Answer, Client},
    copies::await_newest_format,
    objects::create_bucket,
    rules::{destroy_all, set_rule},
    s3::{Call, Signer, form},
    server::ADMIN_TOKEN,
};
use crate::ms;
use bytes::Bytes;

const NULL: &str = "null";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mode {
    Plain,
    /// A rule keeps versions, which S3 doesn't show yet.
    Ruled,
    Enabled,
    Suspended,
}

#[derive(Debug)]
struct Version {
    /// `None` until a listing has shown it. It is not `null` then.
    id: Option<String>,
    /// `None` for a delete marker.
    body: Option<Bytes>,
    tag: Option<u64>,
}

/// One object, which nobody else writes. Each method gives `None` if a call's outcome stays unknown.
struct Object<'a> {
    client: &'a Client,
    bucket: String,
    mode: Mode,
    /// The newest first.
    versions: Vec<Version>,
}

/// It leaves no key behind.
pub(super) async fn use_versions(client: Client) {
    let prefix = format!("{PREFIX}versioned-");
    if !await_newest_format(&client).await {
        return;
    }
    while client.goes_on(ms(10)..ms(100)).await {
        let bucket = format!("{prefix}{}", client.serial());
        Object { client: &client, bucket, mode: Mode::Plain, versions: Vec::new() }.run().await;
    }
    destroy_all(&client, &prefix).await;
}

impl Object<'_> {
    async fn run(&mut self) -> Option<()> {
        let client = self.client;
        create_bucket(client, &self.bucket).await?;
        self.put().await?;
        if client.chance(50) {
            for (mode, rule) in [(Mode::Ruled, r#"{"history":{}}"#), (Mode::Plain, "{}")] {
                set_rule(client, &format!("{}/", self.bucket), rule.into()).await;
                self.mode = mode;
                self.put().await?;
            }
        }
        self.switch().await?;
        loop {
            let action = client.dice().within(0..15);
            match action {
                0 => self.switch().await?,
                1..5 => self.put().await?,
                5..7 => self.delete().await?,
                7..9 => self.copy().await?,
                9..12 => self.tag().await?,
                _ => self.destroy().await?,
            }
            self.check().await?;
            client.goes_on(ms(10)..ms(500)).await.then_some(())?;
        }
    }

    fn call(&self, method: &'static str, id: Option<&str>) -> Call {
        Call::new(method, &format!("{}/a{}", self.bucket, id.map(|id| format!("?versionId={id}")).unwrap_or_default()))
    }

    async fn succeed(&self, call: Call) -> Option<Answer> {
        let answer = call.clone().keyed(self.client).insist(self.client).await?;
        assert!(answer.status < 300, "wrong answer: {call:?} got {answer:?}, beside {:?}", self.versions);
        Some(answer)
    }

    async fn switch(&mut self) -> Option<()> {
        self.mode = self.client.dice().pick(&[Mode::Enabled, Mode::Suspended]);
        let body = format!("<VersioningConfiguration><Status>{:?}</Status></VersioningConfiguration>", self.mode);
        self.succeed(Call::new("PUT", &format!("{}?versioning=", self.bucket)).body(body.into())).await.map(drop)
    }

    async fn put(&mut self) -> Option<()> {
        let body = self.client.fresh_body(50);
        if self.client.chance(70) {
            return self.write(self.call("PUT", None).body(body.clone()), Some(body)).await;
        }
        let answer =
            self.client.insist_on(&form(self.client, &Signer::of_key(ADMIN_TOKEN), &self.bucket, "a", &body)).await?;
        assert_eq!(answer.status, 204, "wrong answer: a form got {answer:?}");
        self.note_write(&answer, Some(body));
        Some(())
    }

    async fn tag(&mut self) -> Option<()> {
        if self.versions.first().is_some_and(|newest| newest.body.is_some()) {
            let tag = self.client.serial();
            self.succeed(Call::tagging(&format!("{}/a", self.bucket), tag)).await?;
            self.versions[0].tag = Some(tag);
        }
        Some(())
    }

    fn tag_of(&self, id: &str) -> Option<u64> {
        self.versions.iter().find(|version| version.id.as_deref() == Some(id))?.tag
    }

    async fn delete(&mut self) -> Option<()> {
        self.write(self.call("DELETE", None), None).await
    }

    async fn copy(&mut self) -> Option<()> {
        let Some((id, Some(body))) = self.any_version() else { return Some(()) };
        let copy = self.call("PUT", None).header("x-amz-copy-source", format!("{}/a?versionId={id}", self.bucket));
        let tag = self.tag_of(&id);
        self.write(copy, Some(body)).await?;
        self.versions[0].tag = tag;
        Some(())
    }

    async fn write(&mut self, call: Call, body: Option<Bytes>) -> Option<()> {
        let answer = self.succeed(call).await?;
        self.note_write(&answer, body);
        Some(())
    }

    fn note_write(&mut self, answer: &Answer, body: Option<Bytes>) {
        let id = answer.header("x-amz-version-id").unwrap_or(NULL);
        assert_eq!(id != NULL, self.mode == Mode::Enabled, "wrong id: {answer:?}, while {:?}", self.mode);
        if self.mode == Mode::Plain {
            self.versions.drain(..self.versions.len().min(1));
            self.versions.iter_mut().for_each(|older| older.id = None);
        } else if self.mode == Mode::Suspended {
            self.versions.retain(|older| older.id.as_deref() != Some(NULL));
        }
        self.versions.insert(0, Version { id: (self.mode != Mode::Ruled).then(|| id.into()), body, tag: None });
    }

    async fn destroy(&mut self) -> Option<()> {
        let Some((id, _)) = self.any_version() else { return Some(()) };
        self.succeed(self.call("DELETE", Some(&id))).await?;
        self.client.hit(if id == NULL { "s3: null was destroyed" } else { "s3: a version was destroyed" });
        self.versions.retain(|version| version.id.as_ref() != Some(&id));
        Some(())
    }

    fn any_version(&self) -> Option<(String, Option<Bytes>)> {
        self.client.dice().pick_any(self.versions.iter().filter_map(|it| Some((it.id.clone()?, it.body.clone()))))
    }

    async fn check(&mut self) -> Option<()> {
        let [mut values, mut markers] = self.list().await?;
        let shown = format!("the listing has {values:?} and the markers {markers:?}, for {:?}", self.versions);
        let mut ids = std::collections::BTreeSet::new();
        for version in self.versions.iter_mut().rev() {
            let listed = if version.body.is_some() { values.pop() } else { markers.pop() };
            let listed = listed.unwrap_or_else(|| panic!("version lost: {shown}"));
            let is_right = version.id.as_ref().map_or(listed != NULL, |id| *id == listed);
            assert!(is_right && ids.insert(listed.clone()), "wrong id: {shown}");
            version.id = Some(listed);
        }
        assert!(values.is_empty() && markers.is_empty(), "wrong answer: {shown}");
        let Some((id, body)) = self.any_version() else { return Some(()) };
        let answer = self.call("GET", Some(&id)).insist(self.client).await?;
        let is_right = if body.is_some() { answer.body == body } else { answer.status == 405 };
        assert!(is_right, "wrong id: {id} gave {answer:?}, beside {:?}", self.versions);
        if body.is_some() {
            let tags = self.succeed(Call::new("GET", &format!("{}/a?tagging=&versionId={id}", self.bucket))).await?;
            let tag = tags.element("Value").and_then(|text| text.parse().ok());
            assert!(
                tags.body.is_none() || tag == self.tag_of(&id),
                "wrong tags: {id} has {tag:?}, in {:?}",
                self.versions
            );
        }
        Some(())
    }

    /// The ids of the values, and those of the markers.
    async fn list(&self) -> Option<[Vec<String>; 2]> {
        let (mut ids, most) = ([Vec::new(), Vec::new()], self.client.dice().pick(&[2, 5, 1000]));
        let mut query = format!("max-keys={most}");
        loop {
            let page = self.succeed(Call::new("GET", &format!("{}?{query}&versions=", self.bucket))).await?;
            for (ids, tag) in ids.iter_mut().zip(["<Version>", "<DeleteMarker>"]) {
                let id = |entry: &str| Some(entry.split_once("<VersionId>")?.1.split_once('<')?.0.to_owned());
                ids.extend(page.text().split(tag).skip(1).filter_map(id));
            }
            let Some(next) = page.element("NextVersionIdMarker") else { return Some(ids) };
            query = format!("key-marker=a&max-keys={most}&version-id-marker={next}");
        }
    }
}
