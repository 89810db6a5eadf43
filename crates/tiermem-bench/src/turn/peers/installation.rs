//! Finds the programs of a peer on `PATH`, or installs them from conda-forge into a cache.

use std::ffi::OsStr;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, io};

use anyhow::{Context, Result, ensure};

/// The programs of one peer.
pub struct Installation {
    /// The server executable.
    pub server: PathBuf,
    /// The output of `--version`.
    pub version: String,
}

impl Installation {
    /// Finds `program` on `PATH` unless `ignores_path` is set, and otherwise installs `package`,
    /// in which `+` separates the names of several packages.
    pub fn find_or_install(package: &str, program: &str, ignores_path: bool) -> Result<Self> {
        let search_path = env::var_os("PATH").unwrap_or_default();
        let server = match find_program(program, &search_path).filter(|_| !ignores_path) {
            Some(server) => server,
            None => {
                let prefix = install_package(package, &get_cache_directory()?, &search_path);
                prefix
                    .with_context(|| format!("cannot install {package}"))?
                    .join("bin")
                    .join(program)
            }
        };
        // `setpriv` also starts the servers, so its absence is reported before any measurement.
        let mut command = Command::new("setpriv");
        let output = command.args(["--pdeathsig", "KILL"]).arg(&server).arg("--version").output();
        let output = output.context("cannot run setpriv; install util-linux")?;
        let stderr = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "{} --version failed: {stderr}", server.display());
        Ok(Self { server, version: String::from_utf8_lossy(&output.stdout).trim().to_owned() })
    }

    /// Returns another program of the same installation, even if only the server is linked.
    pub fn locate_program(&self, program: &str) -> Result<PathBuf> {
        Ok(self.server.canonicalize()?.with_file_name(program))
    }
}

fn find_program(program: &str, search_path: &OsStr) -> Option<PathBuf> {
    let is_executable =
        |metadata: fs::Metadata| metadata.is_file() && metadata.permissions().mode() & 0o111 != 0;
    let mut candidates = env::split_paths(search_path).map(|directory| directory.join(program));
    std::path::absolute(candidates.find(|path| path.metadata().is_ok_and(is_executable))?).ok()
}

fn get_cache_directory() -> Result<PathBuf> {
    let base = match env::var_os("XDG_CACHE_HOME").map(PathBuf::from) {
        Some(directory) if directory.is_absolute() => directory,
        // The unprivileged user that runs PostgreSQL cannot enter the home directory of root.
        _ if rustix::process::geteuid().is_root() => "/var/cache".into(),
        _ => env::home_dir().context("neither XDG_CACHE_HOME nor HOME is set")?.join(".cache"),
    };
    Ok(base.join("tiermem-bench"))
}

/// Returns the installation prefix. An interrupted installation has no marker and is repeated.
fn install_package(package: &str, cache_directory: &Path, search_path: &OsStr) -> Result<PathBuf> {
    let prefix = cache_directory.join(package);
    let marker = prefix.join(".installed");
    let lock = fs::create_dir_all(cache_directory)
        .and_then(|()| fs::File::create(cache_directory.join("lock")))
        .with_context(|| format!("cannot write to {}", cache_directory.display()))?;
    lock.lock()?;
    if marker.exists() {
        return Ok(prefix);
    }
    let micromamba = find_program("micromamba", search_path).context(
        "micromamba is not on PATH; install micromamba, or put the server executable on PATH",
    )?;
    if prefix.exists() {
        fs::remove_dir_all(&prefix)?;
    }
    eprintln!("installing {package} into {}", prefix.display());
    let status = Command::new(micromamba)
        .args(["create", "--yes", "--quiet", "--override-channels", "--channel", "conda-forge"])
        .args(package.split('+'))
        .arg("--prefix")
        .arg(&prefix)
        .stdout(io::stderr())
        .status()?;
    ensure!(status.success(), "micromamba failed with {status}");
    fs::write(marker, "")?;
    Ok(prefix)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn find_program_skips_a_file_that_is_not_executable() {
        let directories = [0o644, 0o755].map(|mode| {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("server");
            fs::write(&path, "").unwrap();
            fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
            directory
        });
        let search_path = env::join_paths(directories.iter().map(|d| d.path())).unwrap();
        assert_eq!(
            find_program("server", &search_path),
            Some(directories[1].path().join("server"))
        );
        assert_eq!(find_program("absent", &search_path), None);
    }

    #[test]
    fn only_a_complete_installation_works_without_micromamba() {
        let cache = tempfile::tempdir().unwrap();
        let prefix = cache.path().join("package");
        fs::create_dir(&prefix).unwrap();
        let install = || install_package("package", cache.path(), cache.path().as_os_str());
        assert!(install().unwrap_err().to_string().contains("micromamba is not on PATH"));
        fs::write(prefix.join(".installed"), "").unwrap();
        assert_eq!(install().unwrap(), prefix);
    }
}
