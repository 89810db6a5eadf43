# A trial as a new user

A model followed the README, the installation page and the tutorial on a clean clone of a4ab7830, with all packages installed outside the checkout. It found no bug of the product.

| Step | Result |
|---|---|
| `cargo install --path`, and `tiermem demo` | Pass. The first build took 51 minutes of CPU time, and the demo 45 s. |
| `pip install` from the checkout, from a git URL and from the wheel of `python -m build` | The README's example passes with each. |
| `npm pack`, and `npm install` in an empty project | The client example of the manual and the three example programs pass. |
| The code of the search and HTTP pages, the MCP configuration with all five tools, and the seven Python examples | Pass |
| Two stopped nodes, a restart, a deletion and `tiermem erase` | Pass. The erasure took 19 s. |
| A wrong dimension, an absent object, a second `tiermem up` | Clear errors |

| Defect of the manual | Correction |
|---|---|
| The README, the tutorial and the TypeScript page used one group, but the tutorial's assertion and `ifVersion: 0` need a new one. | Each has its own group. |
| "Repeat the commit and the read" failed its assertion, because the trace had grown. | That step has its own code. |
| The TypeScript adapters failed with `ERR_MODULE_NOT_FOUND`. | The page names the packages to install. |
| Nothing mentioned a virtual environment, the build time, or that the program has 430 MB. | The installation page does. |

Not tried: `cargo install` from a git URL or a registry, the Rust page, the image and the Helm chart. `cargo package` ran with `--no-verify`.

## The final build

The trial was repeated on a clean clone of 89b6aecd, after the rewrite of the manual. `cargo install --path`, `pip install ./python` and `npm pack` succeeded, and so did `tiermem demo`.
With those packages outside the checkout, the Python code of the README, the tutorial and the search page passed, as did the Node.js client example.

`cargo xtask test-packages`, which CI does not run, failed: ten crates that are new in this release were packaged without the license file. 0044807e adds it, and passes
all five checks: the program from packages and from a git URL, and the Python client from a wheel, a source distribution and a git URL.
