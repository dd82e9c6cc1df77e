// The operator's console. Each view attaches itself to its part of index.html.

import "./views/header.js";
import "./views/desk.js";
import "./views/cuelist.js";
import "./views/picture.js";
import "./views/alerts.js";
import "./views/totals.js";
import "./views/simulation.js";
import "./views/editor.js";
import "./views/venue.js";
import "./views/bands.js";
import "./views/results.js";
import "./views/health.js";
import "./views/inputs.js";
