// Sign-in, and the choice of a page by the URL's fragment: #overview, #failures, #keys?type=T&where=W or #key?type=T&key=K.

import { fetchJson, hasToken, removeToken, session, storeToken } from "./api.js";
import { createElement, createErrorText, formatKeyUrl } from "./elements.js";
import { createFailuresPage } from "./failures.js";
import { createKeyPage } from "./key.js";
import { createKeysPage } from "./keys.js";
import { createOverviewPage } from "./overview.js";

const PAGES = new Map([["#failures", createFailuresPage], ["#key", createKeyPage], ["#keys", createKeysPage]]);

const main = document.querySelector("main");
const searchForm = document.querySelector("#search");
const signInForm = document.querySelector("#sign-in");
const signOutButton = document.querySelector("#sign-out");
let pageController = new AbortController();

function showPage() {
  pageController.abort();
  pageController = new AbortController();
  const [name] = location.hash.split("?", 1);
  const parameters = new URLSearchParams(location.hash.slice(name.length));
  document.querySelectorAll("nav a").forEach((link) => {
    link.ariaCurrent = link.hash === (name || "#overview") ? "page" : null;
  });
  searchForm.elements.type.value = parameters.get("type") ?? searchForm.elements.type.value;
  try {
    main.replaceChildren(...(PAGES.get(name) ?? createOverviewPage)(pageController.signal, parameters));
  } catch (error) {
    main.replaceChildren(createErrorText(error.message));
  }
}

function showSignIn(message) {
  pageController.abort();
  removeEventListener("hashchange", showPage);
  removeToken();
  main.replaceChildren();
  searchForm.hidden = signOutButton.hidden = true;
  signInForm.hidden = false;
  signInForm.querySelector(".error").textContent = message;
  signInForm.elements.token.focus();
}

async function startSession() {
  try {
    const { key_types } = await fetchJson("/v1/application");
    searchForm.elements.type.replaceChildren(...key_types.map((type) => createElement("option", { value: type }, type)));
  } catch (error) {
    if (error.status === 403) {
      showSignIn(error.message);
    } else if (error.status !== 401) {
      main.replaceChildren(createErrorText(error.message));
    }
    return;
  }
  signInForm.hidden = true;
  searchForm.hidden = false;
  signOutButton.hidden = !hasToken();
  addEventListener("hashchange", showPage);
  showPage();
}

session.addEventListener("unauthenticated", ({ detail }) => {
  if (hasToken() || signInForm.hidden) {
    showSignIn(hasToken() ? detail : "");
  }
});
signOutButton.addEventListener("click", () => showSignIn(""));
signInForm.addEventListener("submit", (event) => {
  event.preventDefault();
  storeToken(signInForm.elements.token.value.trim());
  signInForm.reset();
  startSession();
});
searchForm.addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = formatKeyUrl(searchForm.elements.type.value, searchForm.elements.key.value);
});

startSession();
