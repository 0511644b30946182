//! Settings to and from TOML. An error names the file, the line and the key.

use super::{Config, Source};
use anyhow::{Context, Result, anyhow, bail};
use std::path::Path;
use toml::{Table, Value, de::DeTable};

impl Config {
    /// Reads and checks a file. Relative paths in it start from its folder.
    pub fn load(path: &Path) -> Result<Self> {
        let text = oncekv_text::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let mut config = Self::parse(&text).map_err(|error| anyhow!("{}: {error}", path.display()))?;
        let folder = std::path::absolute(path)?.with_file_name("");
        let files = [&mut config.tls.ca, &mut config.tls.cert, &mut config.tls.key, &mut config.auth.admin_key];
        for path in files.into_iter().flatten().chain([&mut config.dir]).chain(&mut config.drives) {
            *path = folder.join(&*path);
        }
        Ok(Self { source: Source::File(std::path::absolute(path)?), ..config })
    }

    /// Checks them too.
    pub fn parse(text: &str) -> Result<Self> {
        Self::parse_and_check(text).map_err(|error| anyhow!(oncekv_text::without_secrets(error)))
    }

    fn parse_and_check(text: &str) -> Result<Self> {
        let line = |offset: usize| format!("line {}: ", text[..offset].matches('\n').count() + 1);
        let reader = toml::Deserializer::parse(text).map_err(|error| anyhow!("{}", error.to_string().trim_end()))?;
        let config: Self = serde_path_to_error::deserialize(reader).map_err(|error| {
            let (key, error) = (error.path(), error.inner());
            match error.span().filter(|_| key.iter().len() > 0) {
                Some(span) => anyhow!("{}{key}: {}", line(span.start), error.message()),
                None => anyhow!("{}", error.message()),
            }
        })?;
        config.check().map_err(|fault| anyhow!("{}{fault}", locate(text, fault.key).map(line).unwrap_or_default()))?;
        Ok(config)
    }

    pub fn to_toml(&self) -> Result<String> {
        Ok(toml::to_string(self)?)
    }

    /// Overrides one key, as in `storage.capacity=4GiB`. Text needs no quotes.
    /// Some settings are only valid together, so call [`Config::validate`] after the last one.
    pub fn set(&mut self, assignment: &str) -> Result<()> {
        let Some((key, text)) = assignment.split_once('=') else {
            bail!("expected KEY=VALUE, such as storage.capacity=4GiB, found {assignment:?}");
        };
        let (key, text) = (key.trim(), text.trim());
        let typed = text.parse().ok().and_then(|value| self.with(key, value).ok());
        *self = typed.map_or_else(|| self.with(key, text.into()), Ok).map_err(|error| anyhow!("{key}: {error}"))?;
        Ok(())
    }

    fn with(&self, key: &str, value: Value) -> Result<Self> {
        let mut root = Table::try_from(self)?;
        match key.split_once('.') {
            None => root.insert(key.into(), value),
            Some((section, key)) => {
                let section = root.entry(section).or_insert(Table::new().into());
                section.as_table_mut().context("no such section")?.insert(key.into(), value)
            }
        };
        let config = root.try_into().map_err(|error| anyhow!("{}", error.message()))?;
        Ok(Self { source: self.source.clone(), ..config })
    }
}

/// Where a dotted key's value starts, if the text has it.
fn locate(text: &str, key: &str) -> Option<usize> {
    let root = DeTable::parse(text).ok()?;
    let mut names = key.split('.');
    let first = root.get_ref().get(names.next()?)?;
    Some(names.try_fold(first, |section, name| section.get_ref().get(name))?.span().start)
}
