/** What all routes share: admission, limits, requests, replies and the API's description. */
package aloof.web.http;
